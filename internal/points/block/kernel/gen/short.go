package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const sumsArguments = "packed *byte, size int, spread *byte, n int, width uint32, center int32"

// firstBits returns a mask of the first count lanes, or of most if that is fewer.
func firstBits(count Register, most int) OpmaskVirtual {
	lanes, all, mask := GP64(), GP64(), K()
	MOVQ(U32(most), lanes)
	CMPQ(count, lanes)
	CMOVQLT(count, lanes)
	MOVQ(I32(-1), all)
	BZHIQ(lanes, all, all)
	KMOVQ(all, mask)
	return mask
}

// sums unpacks and adds up n differences, and has widen turn each half of a vector of sums into results.
// Its loads and stores are masked, so it needs no slack and no loop for a remainder.
func (v isa) sums(label string, widen func(sums VecVirtual) VecVirtual) {
	dst, packed, size, spread, n := argument("dst"), argument("packed"), argument("size"), argument("spread"), argument("n")
	width := GP64()
	Load(Param("width"), width.As32())
	bytes, shifts, low, center := v.full(), v.full(), v.lowBits(v.splat32("width")), v.splat32("center")
	VMOVUPS(Mem{Base: spread}, bytes)
	VMOVUPS(Mem{Base: spread, Disp: 64}, shifts)
	zero, carry, top := v.constant(0), v.constant(0), v.constant(uint32(v.lanes-1))
	Label(label)
	x, moved, upper := v.full(), v.full(), v.half()
	VMOVDQU8_Z(Mem{Base: packed}, firstBits(size, 32), x)
	VPERMB(x, bytes, x)
	VPSRLVD(shifts, x, x)
	VPANDD(low, x, x)
	VPADDD(center, x, x)
	for distance := 1; distance < v.lanes; distance *= 2 {
		VALIGND(U8(v.lanes-distance), zero, x, moved)
		VPADDD(moved, x, x)
	}
	VPADDD(carry, x, x)
	VPERMD(x, top, carry)
	wanted := firstBits(n, v.lanes)
	VEXTRACTI64X4(U8(1), x, upper)
	VMOVUPD(widen(x), wanted, Mem{Base: dst})
	KSHIFTRW(U8(v.lanes/2), wanted, wanted)
	VMOVUPD(widen(upper), wanted, Mem{Base: dst, Disp: 64})
	ADDQ(U32(8*v.lanes), dst)
	LEAQ(at(packed, width, 2), packed)
	SUBQ(width, size)
	SUBQ(width, size)
	SUBQ(U8(v.lanes), n)
	JG(LabelRef(label))
	finish()
}

func (v isa) sumIntegers() {
	v.function("sumIntegers", "func(dst *int64, "+sumsArguments+", first, unit int64)")
	first, unit := v.splat64("first"), v.splat64("unit")
	v.sums("group", func(sums VecVirtual) VecVirtual {
		x := v.full()
		VPMOVSXDQ(sums.AsY(), x)
		VPMULLQ(unit, x, x)
		VPADDQ(first, x, x)
		return x
	})
}

func (v isa) sumFloats() {
	v.function("sumFloats", "func(dst *float64, "+sumsArguments+", first, high, low float64, single bool)")
	first, high, low := v.splat64("first"), v.splat64("high"), v.splat64("low")
	branch("single", func(label string, single bool) {
		v.sums(label, func(sums VecVirtual) VecVirtual {
			digits := v.full()
			VCVTDQ2PD(sums.AsY(), digits)
			VADDPD(first, digits, digits)
			return v.scale(digits, high, low, single)
		})
	})
}
