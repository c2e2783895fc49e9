package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// member is the address of a field of an argument that is a pointer, by its offset.
func member(base Register, offset int) Mem { return Mem{Base: base, Disp: offset} }

// Offsets in kernel.Short and kernel.Deltas.
const (
	movesAt, digitsAt                   = 0, 32
	firstTimeAt, unitAt, firstDigitsAt  = 64, 72, 80
	packedAt, sizeAt, widthAt, centerAt = 0, 8, 24, 28
	spreadBits                          = 7
)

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

// sums prepares to read a column. The function that it returns emits the loading of the next vector of sums, of which the very first is zero.
func (v isa) sums(short Register, column int, zero, top VecVirtual) (next func() VecVirtual) {
	packed, size, width, spread := GP64(), GP64(), GP64(), GP64()
	MOVQ(member(short, column+packedAt), packed)
	MOVL(member(short, column+widthAt), width.As32())
	MOVQ(width, size)
	SHLQ(U8(spreadBits), size)
	LEAQ(NewDataAddr(Symbol{Name: "·spreads"}, 0), spread)
	bytes, shifts, widths, center, carry := v.full(), v.full(), v.full(), v.full(), v.constant(0)
	VMOVUPS(at(spread, size, 1), bytes)
	VMOVUPS(at(spread, size, 1).Offset(64), shifts)
	MOVQ(member(short, column+sizeAt), size)
	VPBROADCASTD(member(short, column+widthAt), widths)
	VPBROADCASTD(member(short, column+centerAt), center)
	ADDQ(width, width)
	low := v.lowBits(widths)
	return func() VecVirtual {
		x, sums, moved, taken := v.full(), v.full(), v.full(), GP64()
		VMOVDQU8_Z(Mem{Base: packed}, firstBits(size, 32), x.AsY())
		MOVQ(width, taken)
		CMPQ(size, taken)
		CMOVQLT(size, taken)
		ADDQ(taken, packed)
		SUBQ(taken, size)
		VPERMB(x, bytes, x)
		VPSRLVD(shifts, x, x)
		VPANDD(low, x, x)
		VPADDD(center, x, x)
		for distance, from := 1, x; distance < v.lanes; distance, from = 2*distance, sums {
			VALIGND(U8(v.lanes-distance), zero, from, moved)
			VPADDD(moved, from, sums)
		}
		VPADDD(carry, sums, sums)
		VPERMD(sums, top, carry)
		VPSUBD(x, sums, sums)
		return sums
	}
}

// short has no branch but its loop's, since neighbouring series differ in their clocks and roundings.
// Its loads and stores are masked, so it needs no slack and no loop for a remainder.
func (v isa) short() {
	v.function("short", "func(times *int64, values *float64, n int, s *byte, high, low float64, singles uint16, from, to int64) (first, end int)")
	short := argument("s")
	zero, top := v.constant(0), v.constant(uint32(v.lanes-1))
	moves, digits := v.sums(short, movesAt, zero, top), v.sums(short, digitsAt, zero, top)
	firstTime, unit, firstDigits, singles := v.full(), v.full(), v.full(), K()
	VPBROADCASTQ(member(short, firstTimeAt), firstTime)
	VPBROADCASTQ(member(short, unitAt), unit)
	VCVTQQ2PD_BCST(member(short, firstDigitsAt), firstDigits)
	KMOVW(address("singles"), singles)
	high, low, from, to := v.splat64("high"), v.splat64("low"), v.splat64("from"), v.splat64("to")
	times, values, n, first, end := argument("times"), argument("values"), argument("n"), counter(), counter()
	Label("group")
	steps, sums, wanted := moves(), digits(), firstBits(n, v.lanes)
	for half := range 2 {
		if half == 1 {
			VEXTRACTI64X4(U8(1), steps, steps.AsY())
			VEXTRACTI64X4(U8(1), sums, sums.AsY())
			KSHIFTRW(U8(v.lanes/2), wanted, wanted)
		}
		time, x, narrow := v.full(), v.full(), v.half()
		VPMOVSXDQ(steps.AsY(), time)
		VPMULLQ(unit, time, time)
		VPADDQ(firstTime, time, time)
		VMOVUPD(time, wanted, Mem{Base: times, Disp: 64 * half})
		for i, count := range []GPVirtual{first, end} {
			before, lanes := K(), GP64()
			VPCMPGTQ(time, []VecVirtual{from, to}[i], wanted, before)
			KMOVW(before, lanes.As32())
			POPCNTQ(lanes, lanes)
			ADDQ(lanes, count)
		}
		VCVTDQ2PD(sums.AsY(), x)
		VADDPD(firstDigits, x, x)
		value := v.scale(x, high, low, false)
		VCVTPD2PS(value, narrow)
		VCVTPS2PD(narrow, singles, value)
		VMOVUPD(value, wanted, Mem{Base: values, Disp: 64 * half})
	}
	ADDQ(U32(8*v.lanes), times)
	ADDQ(U32(8*v.lanes), values)
	SUBQ(U8(v.lanes), n)
	JG(LabelRef("group"))
	Store(first, Return("first"))
	Store(end, Return("end"))
	finish()
}
