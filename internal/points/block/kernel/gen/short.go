package main

import (
	"fmt"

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
	if v.wide() {
		ADDQ(width, width)
	}
	low := v.lowBits(widths)
	return func() VecVirtual {
		x, sums, moved := v.full(), v.full(), v.full()
		if v.wide() {
			VMOVDQU8_Z(Mem{Base: packed}, firstBits(size, 32), x.AsY())
			VPERMB(x, bytes, x)
			SUBQ(width, size)
		} else {
			VBROADCASTI128(Mem{Base: packed}, x)
			VPSHUFB(bytes, x, x)
		}
		ADDQ(width, packed)
		VPSRLVD(shifts, x, x)
		VANDPS(low, x, x)
		VPADDD(center, x, x)
		for distance, from := 1, x; distance < v.lanes; distance, from = 2*distance, sums {
			v.slide(from, moved, zero, distance)
			VPADDD(moved, from, sums)
		}
		VPADDD(carry, sums, sums)
		VPERMD(sums, top, carry)
		VPSUBD(x, sums, sums)
		return sums
	}
}

// short has a loop for each clock and rounding. Its loads and stores are masked, so it needs no slack and no loop for a remainder.
// It counts the times before from among the first vector's worth.
func (v isa) short() {
	v.function("short", shortSignature)
	short := argument("s")
	zero, top := v.constant(0), v.constant(uint32(v.lanes-1))
	digits := v.sums(short, digitsAt, zero, top)
	firstTime, unit, firstDigits := v.full(), v.full(), v.full()
	VPBROADCASTQ(member(short, firstTimeAt), firstTime)
	VPBROADCASTQ(member(short, unitAt), unit)
	VCVTQQ2PD_BCST(member(short, firstDigitsAt), firstDigits)
	high, low := v.splat64("high"), v.splat64("low")
	times, values, n := argument("times"), argument("values"), argument("n")
	halves := [2]VecVirtual{v.full(), v.full()}
	widen := func(steps Op, time VecVirtual) {
		VPMOVSXDQ(steps, time)
		VPMULLQ(unit, time, time)
		VPADDQ(firstTime, time, time)
	}
	// group stores the times in halves, and as many values.
	group := func(single bool, before Register) {
		sums, wanted := digits(), firstBits(n, v.lanes)
		for half, time := range halves {
			if half == 1 {
				VEXTRACTI64X4(U8(1), sums, sums.AsY())
				KSHIFTRW(U8(v.lanes/2), wanted, wanted)
			}
			VMOVUPD(time, wanted, Mem{Base: times, Disp: 64 * half})
			if before != nil {
				earlier, lanes := K(), GP64()
				VPCMPQ_BCST(U8(lessThan), address("from"), time, wanted, earlier)
				KMOVW(earlier, lanes.As32())
				POPCNTQ(lanes, lanes)
				ADDQ(lanes, before)
			}
			x := v.full()
			VCVTDQ2PD(sums.AsY(), x)
			VADDPD(firstDigits, x, x)
			VMOVUPD(v.scale(x, high, low, single), wanted, Mem{Base: values, Disp: 64 * half})
		}
		ADDQ(U32(8*v.lanes), times)
		ADDQ(U32(8*v.lanes), values)
		SUBQ(U8(v.lanes), n)
	}
	before := counter()
	branch("even", func(clock string, even bool) {
		var advance func()
		if even {
			stride := v.full()
			widen(NewDataAddr(Symbol{Name: "·laneNumbers"}, 0), halves[0])
			VPSLLQ(U8(3), unit, stride)
			VPADDQ(stride, halves[0], halves[1])
			advance = func() {
				VPADDQ(stride, halves[1], halves[0])
				VPADDQ(stride, halves[0], halves[1])
			}
		} else {
			moves := v.sums(short, movesAt, zero, top)
			advance = func() {
				steps := moves()
				widen(steps.AsY(), halves[0])
				VEXTRACTI64X4(U8(1), steps, steps.AsY())
				widen(steps.AsY(), halves[1])
			}
			advance()
		}
		CMPB(address("single"), U8(0))
		JNE(LabelRef(clock + "_true"))
		for _, single := range []bool{false, true} {
			label := fmt.Sprint(clock, "_", single)
			Label(label)
			group(single, before)
			JLE(LabelRef("done"))
			Label(label + "_next")
			advance()
			group(single, nil)
			JG(LabelRef(label + "_next"))
			JMP(LabelRef("done"))
		}
	})
	Label("done")
	Store(before.As32(), ReturnIndex(0))
	finish()
}

// shortInTurn is short with too few registers for both columns at once, and no masks. It reads and writes
// whole vectors, and counts the times before from among all but the last vector's worth.
func (v isa) shortInTurn() {
	v.function("short", shortSignature)
	short, n, top := argument("s"), argument("n"), v.constant(uint32(v.lanes-1))
	eachHalf := func(sums VecVirtual, do func(half int, sums Op)) {
		do(0, sums.AsX())
		VEXTRACTI128(U8(1), sums, sums.AsX())
		do(1, sums.AsX())
	}
	digits, values, firstDigits := v.sums(short, digitsAt, nil, top), argument("values"), v.constant(0)
	VCVTSI2SDQ(member(short, firstDigitsAt), firstDigits.AsX(), firstDigits.AsX())
	VBROADCASTSD(firstDigits.AsX(), firstDigits)
	high, low := v.splat64("high"), v.splat64("low")
	branch("single", func(label string, single bool) {
		loop(label, n, v.lanes, func(i GPVirtual) {
			eachHalf(digits(), func(half int, sums Op) {
				x := v.full()
				VCVTDQ2PD(sums, x)
				VADDPD(firstDigits, x, x)
				VMOVUPD(v.scale(x, high, low, single), at(values, i, 8).Offset(32*half))
			})
		})
		JMP(LabelRef("times"))
	})

	Label("times")
	times, firstTime, unit, from, before := argument("times"), v.full(), v.full(), v.splat64("from"), v.constant(0)
	VPBROADCASTQ(member(short, firstTimeAt), firstTime)
	VPBROADCASTQ(member(short, unitAt), unit)
	branch("even", func(label string, even bool) {
		halves := [2]VecVirtual{v.full(), v.full()}
		var advance func()
		if even {
			Comment("Begin a stride early, with lanes of 0 to 3 units.")
			zero, ones, twos, stride := v.constant(0), v.full(), v.full(), v.full()
			VPADDQ(unit, unit, twos)
			VPADDQ(twos, twos, stride)
			VPBLENDD(U8(0xcc), unit, zero, ones)
			VPBLENDD(U8(0xf0), twos, zero, twos)
			VPADDQ(ones, firstTime, halves[1])
			VPADDQ(twos, halves[1], halves[1])
			VPSUBQ(stride, halves[1], halves[1])
			advance = func() {
				VPADDQ(stride, halves[1], halves[0])
				VPADDQ(stride, halves[0], halves[1])
			}
		} else {
			moves := v.sums(short, movesAt, nil, top)
			advance = func() {
				eachHalf(moves(), func(half int, steps Op) {
					VPMOVZXDQ(steps, halves[half])
					VPMULDQ(unit, halves[half], halves[half])
					VPADDQ(firstTime, halves[half], halves[half])
				})
			}
		}
		Label(label)
		advance()
		for half, time := range halves {
			VMOVUPD(time, Mem{Base: times, Disp: 32 * half})
		}
		ADDQ(U8(8*v.lanes), times)
		SUBQ(U8(v.lanes), n)
		JLE(LabelRef("done"))
		for _, time := range halves {
			earlier := v.full()
			VPCMPGTQ(time, from, earlier)
			VPSUBQ(earlier, before, before)
		}
		JMP(LabelRef(label))
	})
	Label("done")
	Store(v.foldLanes(before, VPADDD), ReturnIndex(0))
	finish()
}

const shortSignature = "func(times *int64, values *float64, n int, s *byte, high, low float64, from int64, even, single bool) uint32"

// lessThan is a predicate of VPCMPQ.
const lessThan = 1
