package main

import (
	"math/bits"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

func (v isa) unpack() {
	v.function("unpack", "func(numbers, next *uint32, packed, spread *byte, n int, width, keep, escape uint32) int")
	numbers, next, packed, spread, n := argument("numbers"), argument("next"), argument("packed"), argument("spread"), argument("n")
	stride, table := GP64(), GP64()
	Load(Param("width"), stride.As32())
	if v.wide() {
		ADDQ(stride, stride)
	} else {
		LEAQ(NewDataAddr(Symbol{Name: "·expansions"}, 0), table)
	}
	bytes, shifts := v.full(), v.full()
	VMOVUPS(Mem{Base: spread}, bytes)
	VMOVUPS(Mem{Base: spread, Disp: 64}, shifts)
	mask, keep, plain := v.lowBits(v.splat32("width")), v.splat32("keep"), v.splat32("escape")
	VPSUBD(v.constant(1), plain, plain)

	used, escapes, count := counter(), GP64(), GP64()
	loop("group", n, v.lanes, func(i GPVirtual) {
		codes, deeper := v.full(), v.full()
		if v.wide() {
			escaped := K()
			VMOVDQU(Mem{Base: packed}, codes.AsY())
			VPERMB(codes, bytes, codes)
			VPSRLVD(shifts, codes, codes)
			VANDPS(mask, codes, codes)
			VPCMPGTD(plain, codes, escaped)
			KMOVW(escaped, escapes.As32())
			VMOVUPS(at(next, used, 4), deeper)
			VPEXPANDD_Z(deeper, escaped, deeper)
		} else {
			escaped := v.full()
			VBROADCASTI128(Mem{Base: packed}, codes)
			VPSHUFB(bytes, codes, codes)
			VPSRLVD(shifts, codes, codes)
			VANDPS(mask, codes, codes)
			VPCMPGTD(plain, codes, escaped)
			VMOVMSKPS(escaped, escapes.As32())
			VPMOVZXBD(at(table, escapes, 8), deeper)
			VPERMD(at(next, used, 4), deeper, deeper)
			VANDPS(escaped, deeper, deeper)
		}
		VPSLLVD(keep, deeper, deeper)
		VPADDD(deeper, codes, codes)
		VMOVUPS(codes, at(numbers, i, 4))
		POPCNTQ(escapes, count)
		ADDQ(count, used)
		ADDQ(stride, packed)
	})

	Comment("Lanes past the end held no escapes.")
	DECQ(n)
	ANDQ(U8(v.lanes-1), n)
	INCQ(n)
	SHRXQ(n, escapes, escapes)
	POPCNTQ(escapes, count)
	SUBQ(count, used)
	Store(used, ReturnIndex(0))
	finish()
}

// unfolding starts a function over folded codes, and returns the loader of their numbers.
func (v isa) unfolding(name, signature string) (load func(i GPVirtual) VecVirtual) {
	v.function(name, signature)
	codes, center, zigzag, zero := argument("codes"), v.splat32("center"), v.splat32("zigzag"), v.constant(0)
	return func(i GPVirtual) VecVirtual {
		x, sign := v.full(), v.full()
		VMOVUPS(at(codes, i, 4), x)
		VANDPS(zigzag, x, sign)
		VPSUBD(sign, zero, sign)
		VPSRLVD(zigzag, x, x)
		VXORPS(sign, x, x)
		VPADDD(center, x, x)
		return x
	}
}

func (v isa) accumulate() {
	load := v.unfolding("accumulate", "func(sums *int32, codes *uint32, n int, center int32, zigzag uint32)")
	sums, n := argument("sums"), argument("n")
	zero, carry, top := v.constant(0), v.constant(0), v.constant(uint32(v.lanes-1))
	loop("group", n, v.lanes, func(i GPVirtual) {
		x, moved := load(i), v.full()
		if v.wide() {
			for distance := 1; distance < v.lanes; distance *= 2 {
				VALIGND(U8(v.lanes-distance), zero, x, moved)
				VPADDD(moved, x, x)
			}
		} else {
			for _, distance := range []uint8{4, 8} {
				VPSLLDQ(U8(distance), x, moved)
				VPADDD(moved, x, x)
			}
			VPSHUFD(U8(0xff), x, moved)
			VPERM2I128(U8(0x08), moved, moved, moved)
			VPADDD(moved, x, x)
		}
		Comment("The next group waits for one addition only.")
		VPERMD(x, top, moved)
		VPADDD(carry, x, x)
		VPADDD(moved, carry, carry)
		VMOVUPS(x, at(sums, i, 4))
	})
	finish()
}

// multiply sets the 64-bit lanes of x to their low halves times odd << shift.
func multiply(x, odd, shift VecVirtual) {
	VPMULDQ(odd, x, x)
	VPSLLVQ(shift, x, x)
}

func (v isa) offset() {
	load := v.unfolding("offset", "func(dst *int64, codes *uint32, n int, center int32, zigzag uint32, odd, shift uint64)")
	dst, odd, shift := argument("dst"), v.splat64("odd"), v.splat64("shift")
	loop("group", argument("n"), v.lanes, func(i GPVirtual) {
		numbers, half := load(i), v.half()
		for upper := range 2 {
			x, place := v.full(), at(dst, i, 8).Offset(4*v.lanes*upper)
			if v.wide() {
				VEXTRACTI64X4(U8(upper), numbers, half)
			} else {
				VEXTRACTI128(U8(upper), numbers, half)
			}
			VPMOVZXDQ(half, x)
			multiply(x, odd, shift)
			VPADDQ(place, x, x)
			VMOVUPS(x, place)
		}
	})
	finish()
}

func (v isa) ramp() {
	v.function("ramp", "func(dst *int64, n int, first, step int64)")
	dst, n, first, step := argument("dst"), argument("n"), argument("first"), argument("step")
	lanes := v.lanes / 2
	rises, x, stride, lane := v.full(), v.full(), v.splat64("step"), v.full()
	VPMOVZXDQ(NewDataAddr(Symbol{Name: "·laneNumbers"}, 0), lane)
	VPSRLQ(U8(32), stride, x)
	VPMULUDQ(lane, x, x)
	VPSLLQ(U8(32), x, x)
	VPMULUDQ(lane, stride, rises)
	VPADDQ(x, rises, rises)
	VPSLLQ(U8(bits.TrailingZeros(uint(lanes))), stride, stride)
	storeAt := func(i Register) {
		value := GP64()
		MOVQ(i, value)
		IMULQ(step, value)
		ADDQ(first, value)
		VMOVQ(value, x.AsX())
		VPBROADCASTQ(x.AsX(), x)
		VPADDQ(rises, x, x)
		VMOVUPS(x, at(dst, i, 8))
	}
	Comment("Both ends first, so that the stores between can be aligned.")
	i := counter()
	storeAt(i)
	SUBQ(U8(lanes), n)
	storeAt(n)
	SUBQ(dst, i)
	SHRQ(U8(3), i)
	ANDQ(U8(lanes-1), i)
	CMPQ(i, n)
	JGE(LabelRef("done"))
	storeAt(i)
	JMP(LabelRef("advance"))
	Label("group")
	VPADDQ(stride, x, x)
	VMOVUPS(x, at(dst, i, 8))
	Label("advance")
	ADDQ(U8(lanes), i)
	CMPQ(i, n)
	JL(LabelRef("group"))
	Label("done")
	finish()
}

func (v isa) widen() {
	v.function("widen", "func(dst *int64, steps *int32, n int, first int64, odd, shift uint64)")
	dst, steps := argument("dst"), argument("steps")
	first, odd, shift := v.splat64("first"), v.splat64("odd"), v.splat64("shift")
	cover("group", argument("n"), v.lanes/2, func(i GPVirtual) {
		x := v.full()
		VPMOVZXDQ(at(steps, i, 4), x)
		multiply(x, odd, shift)
		VPADDQ(first, x, x)
		VMOVUPS(x, at(dst, i, 8))
	})
	finish()
}

// scale turns digits into the values that they stand for.
func (v isa) scale(digits, high, low VecVirtual, single bool) VecVirtual {
	value := v.full()
	VMULPD(low, digits, value)
	VFMADD231PD(high, digits, value)
	if single {
		narrow := v.half()
		if v.wide() {
			VCVTPD2PS(value, narrow)
		} else {
			VCVTPD2PSY(value, narrow)
		}
		VCVTPS2PD(narrow, value)
	}
	return value
}

func (v isa) floats() {
	v.function("floats", "func(dst *float64, steps *int32, n int, first, unit, high, low float64, single bool)")
	dst, steps, n := argument("dst"), argument("steps"), argument("n")
	first, unit, high, low := v.splat64("first"), v.splat64("unit"), v.splat64("high"), v.splat64("low")
	branch("single", func(label string, single bool) {
		cover(label, n, v.lanes/2, func(i GPVirtual) {
			digits := v.full()
			VCVTDQ2PD(at(steps, i, 4), digits)
			VFMADD213PD(first, unit, digits)
			VMOVUPS(v.scale(digits, high, low, single), at(dst, i, 8))
		})
		finish()
	})
}

func (v isa) reduce() {
	v.function("reduce", "func(numbers *int32, n int) (least, greatest int32, sum int64)")
	numbers := argument("numbers")
	least, greatest := v.constant(1<<31-1), v.constant(1<<31)
	sums := []VecVirtual{v.constant(0), v.constant(0)}
	loop("group", argument("n"), v.lanes, func(i GPVirtual) {
		x := v.full()
		VMOVUPS(at(numbers, i, 4), x)
		VPMINSD(x, least, least)
		VPMAXSD(x, greatest, greatest)
		for half, sum := range sums {
			VPMOVSXDQ(at(numbers, i, 4).Offset(16*half), x)
			VPADDQ(x, sum, sum)
		}
	})
	Store(foldLanes(least, VPMINSD), Return("least"))
	Store(foldLanes(greatest, VPMAXSD), Return("greatest"))
	sum, other, total := sums[0].AsX(), sums[1].AsX(), GP64()
	VPADDQ(sums[1], sums[0], sums[0])
	VEXTRACTI128(U8(1), sums[0], other)
	VPADDQ(other, sum, sum)
	VPSHUFD(U8(0x4e), sum, other)
	VPADDQ(other, sum, sum)
	VMOVQ(sum, total)
	Store(total, Return("sum"))
	finish()
}
