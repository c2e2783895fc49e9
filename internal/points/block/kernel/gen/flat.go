package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// Offsets in kernel.Flat.
const flatTimeAt, flatUnitAt = 0, 16

// flat reads and writes whole groups of eight points. A code becomes a float by being put in the low bits of 2^52, so bias is that less the least digits.
func (v isa) flat() {
	v.function("flat", "func(times *int64, values *float64, words *uint32, n int, f *byte, shift, mask uint64, bias, high, low float64, paired, single bool)")
	times, values, words, n, f := argument("times"), argument("values"), argument("words"), argument("n"), argument("f")
	shift, mask, bias, high, low := v.splat64("shift"), v.splat64("mask"), v.splat64("bias"), v.splat64("high"), v.splat64("low")
	first, unit, exponent, bits := v.full(), v.full(), v.full(), GP64()
	VPBROADCASTQ(member(f, flatTimeAt), first)
	VPBROADCASTD(member(f, flatUnitAt), unit)
	MOVQ(U64(math.Float64bits(1<<52)), bits)
	VMOVQ(bits, exponent.AsX())
	VPBROADCASTQ(exponent.AsX(), exponent)
	branch("paired", func(label string, paired bool) {
		CMPB(address("single"), U8(0))
		JNE(LabelRef(label + "_single"))
		for _, single := range []bool{false, true} {
			name := label + "_double"
			if single {
				name = label + "_single"
				Label(name)
			}
			loop(name+"_group", n, 8, func(i GPVirtual) {
				for done := 0; done < 8; done += v.lanes / 2 {
					point, time := v.full(), v.full()
					if paired {
						VMOVUPS(at(words, i, 8).Offset(8*done), point)
					} else {
						VPMOVZXDQ(at(words, i, 4).Offset(4*done), point)
					}
					VPSRLVQ(shift, point, time)
					VPMULUDQ(unit, time, time)
					VPADDQ(first, time, time)
					VMOVUPS(time, at(times, i, 8).Offset(8*done))
					VANDPS(mask, point, point)
					VORPS(exponent, point, point)
					VSUBPD(bias, point, point)
					VMOVUPS(v.scale(point, high, low, single), at(values, i, 8).Offset(8*done))
				}
			})
			finish()
		}
	})
}

func prefetch() {
	TEXT("prefetchLines", NOSPLIT, "func(first *uint32, bytes int)")
	Pragma("noescape")
	line, end := argument("first"), argument("bytes")
	ADDQ(line, end)
	ANDQ(I8(-64), line)
	Label("line")
	PREFETCHT0(Mem{Base: line})
	ADDQ(U8(64), line)
	CMPQ(line, end)
	JB(LabelRef("line"))
	RET()
}
