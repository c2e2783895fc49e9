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
	v.interleaved(n, func(i GPVirtual, vectors int) {
		codes, deeper := v.registers(vectors), v.registers(vectors)
		escaped := make([]Register, vectors)
		inTurn(vectors,
			func(k int) {
				if v.wide() {
					VMOVDQU(Mem{Base: packed}, codes[k].AsY())
					VPERMB(codes[k], bytes, codes[k])
					escaped[k] = K()
				} else {
					VBROADCASTI128(Mem{Base: packed}, codes[k])
					VPSHUFB(bytes, codes[k], codes[k])
					escaped[k] = v.full()
				}
				ADDQ(stride, packed)
			},
			func(k int) { VPSRLVD(shifts, codes[k], codes[k]) },
			func(k int) { VANDPS(mask, codes[k], codes[k]) },
			func(k int) { VPCMPGTD(plain, codes[k], escaped[k]) },
			func(k int) {
				if v.wide() {
					KMOVW(escaped[k], escapes.As32())
					VMOVUPS(at(next, used, 4), deeper[k])
				} else {
					VMOVMSKPS(escaped[k], escapes.As32())
					VPMOVZXBD(at(table, escapes, 8), deeper[k])
					VPERMD(at(next, used, 4), deeper[k], deeper[k])
				}
				POPCNTQ(escapes, count)
				ADDQ(count, used)
			},
			func(k int) {
				if v.wide() {
					VPEXPANDD_Z(deeper[k], escaped[k], deeper[k])
				} else {
					VANDPS(escaped[k], deeper[k], deeper[k])
				}
			},
			func(k int) { VPSLLVD(keep, deeper[k], deeper[k]) },
			func(k int) { VPADDD(deeper[k], codes[k], codes[k]) },
			func(k int) { VMOVUPS(codes[k], at(numbers, i, 4).Offset(4*v.lanes*k)) },
		)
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
func (v isa) unfolding(name, signature string) (load func(i GPVirtual, vectors int) []VecVirtual) {
	v.function(name, signature)
	codes, center, zigzag, zero := argument("codes"), v.splat32("center"), v.splat32("zigzag"), v.constant(0)
	return func(i GPVirtual, vectors int) []VecVirtual {
		x, sign := v.registers(vectors), v.registers(vectors)
		inTurn(vectors,
			func(k int) { VMOVUPS(at(codes, i, 4).Offset(4*v.lanes*k), x[k]) },
			func(k int) { VANDPS(zigzag, x[k], sign[k]); VPSRLVD(zigzag, x[k], x[k]) },
			func(k int) { VPSUBD(sign[k], zero, sign[k]) },
			func(k int) { VXORPS(sign[k], x[k], x[k]) },
			func(k int) { VPADDD(center, x[k], x[k]) },
		)
		return x
	}
}

// slide sets moved to what one step of a running total adds to x.
func (v isa) slide(x, moved, zero VecVirtual, distance int) {
	switch {
	case v.wide():
		VALIGND(U8(v.lanes-distance), zero, x, moved)
	case distance < 4:
		VPSLLDQ(U8(4*distance), x, moved)
	default:
		VPSHUFD(U8(0xff), x, moved)
		VPERM2I128(U8(0x08), moved, moved, moved)
	}
}

func (v isa) accumulate() {
	load := v.unfolding("accumulate", "func(sums *int32, codes *uint32, n int, center int32, zigzag uint32)")
	sums, zero, carry, top := argument("sums"), v.constant(0), v.constant(0), v.constant(uint32(v.lanes-1))
	v.interleaved(argument("n"), func(i GPVirtual, vectors int) {
		x, moved := load(i, vectors), v.registers(vectors)
		for distance := 1; distance < v.lanes; distance *= 2 {
			inTurn(vectors,
				func(k int) { v.slide(x[k], moved[k], zero, distance) },
				func(k int) { VPADDD(moved[k], x[k], x[k]) },
			)
		}
		Comment("The next vector waits for one addition only.")
		inTurn(vectors,
			func(k int) { VPERMD(x[k], top, moved[k]) },
			func(k int) {
				VPADDD(carry, x[k], x[k])
				VPADDD(moved[k], carry, carry)
				VMOVUPS(x[k], at(sums, i, 4).Offset(4*v.lanes*k))
			},
		)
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
		numbers, half := load(i, 1)[0], v.half()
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

// reduce returns the sum modulo 2^32 and the sum of the upper 16 bits, from
// which the whole sum follows. It needs a vector's worth of numbers.
func (v isa) reduce() {
	v.function("reduce", "func(numbers *int32, n int) (least, greatest int32, wrapped uint32, upper int32)")
	numbers, n := argument("numbers"), argument("n")
	least, greatest, wrapped, upper, x := v.full(), v.full(), v.full(), v.full(), v.full()
	Comment("Start with the last vector, summing only its lanes beyond the whole ones.")
	VMOVUPS(at(numbers, n, 4).Offset(-4*v.lanes), least)
	VMOVUPS(least, greatest)
	spare := GP64()
	MOVQ(n, spare)
	ANDQ(U8(v.lanes-1), spare)
	SUBQ(spare, n)
	table := GP64()
	LEAQ(NewDataAddr(Symbol{Name: "·lastLanes"}, 4*(16-v.lanes)), table)
	VANDPS(at(table, spare, 4), least, wrapped)
	VPSRAD(U8(16), wrapped, upper)
	loop("group", n, v.lanes, func(i GPVirtual) {
		VMOVUPS(at(numbers, i, 4), x)
		VPMINSD(x, least, least)
		VPMAXSD(x, greatest, greatest)
		VPADDD(x, wrapped, wrapped)
		VPSRAD(U8(16), x, x)
		VPADDD(x, upper, upper)
	})
	Store(v.foldLanes(least, VPMINSD), Return("least"))
	Store(v.foldLanes(greatest, VPMAXSD), Return("greatest"))
	Store(v.foldLanes(wrapped, VPADDD), Return("wrapped"))
	Store(v.foldLanes(upper, VPADDD), Return("upper"))
	finish()
}
