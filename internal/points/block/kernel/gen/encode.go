package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// compress stores the chosen lanes of x at list[count]. Compressing in a
// register and storing it whole avoids a store form that is very slow on Zen 4.
func compress(x VecVirtual, chosen, list, count Register) {
	packed := ZMM()
	VPCOMPRESSD_Z(x, chosen, packed)
	VMOVUPS(packed, at(list, count, 4))
}

func tally(chosen, count Register) {
	lanes := GP64()
	KMOVW(chosen, lanes.As32())
	POPCNTQ(lanes, lanes)
	ADDQ(lanes, count)
}

// listPlaces returns a counter, and the step of a loop that adds the places of its chosen lanes to a list.
func (v isa) listPlaces(list Register, lanes uint32) (count GPVirtual, add func(chosen Register)) {
	places, stride, count := ZMM(), v.constant(lanes), counter()
	VMOVUPS(NewDataAddr(Symbol{Name: "·laneNumbers"}, 0), places)
	return count, func(chosen Register) {
		compress(places, chosen, list, count)
		tally(chosen, count)
		VPADDD(stride, places, places)
	}
}

func (v isa) quantize() {
	v.function("quantize", "func(digits *int64, misses *uint32, values *float64, n int, power, limit, high, low float64, single bool) int")
	digits, misses, values, n := argument("digits"), argument("misses"), argument("values"), argument("n")
	power, limit, high, low := v.splat64("power"), v.splat64("limit"), v.splat64("high"), v.splat64("low")
	missed, addMisses := v.listPlaces(misses, 8)
	magnitude := v.constant(1<<32 - 1)
	VPSRLQ(U8(1), magnitude, magnitude)
	const less, notEqual = 0x11, 4
	branch("single", func(label string, single bool) {
		loop(label, n, 8, func(i GPVirtual) {
			value, x, size, small, wrong := ZMM(), ZMM(), ZMM(), K(), K()
			VMOVUPS(at(values, i, 8), value)
			VMULPD(power, value, x)
			VANDPD(magnitude, x, size)
			VCMPPD(U8(less), limit, size, small)
			VCVTPD2QQ_Z(x, small, x)
			VMOVUPS(x, at(digits, i, 8))
			VCVTQQ2PD(x, x)
			VPCMPQ(U8(notEqual), value, v.scale(x, high, low, single), wrong)
			addMisses(wrong)
		})
		Store(missed, ReturnIndex(0))
		finish()
	})
}

func (v isa) narrow() {
	v.function("narrow", "func(steps *int32, wide *int64, n int, first int64, shift, low, inverse, limit uint64) int")
	steps, wide, done := argument("steps"), argument("wide"), counter()
	first, shift, low, inverse, limit := v.splat64("first"), v.splat64("shift"), v.splat64("low"), v.splat64("inverse"), v.splat64("limit")
	const greater = 6
	loop("group", argument("n"), 8, func(i GPVirtual) {
		x, size, inexact, large := ZMM(), ZMM(), K(), K()
		VMOVUPS(at(wide, i, 8), x)
		VPSUBQ(first, x, x)
		VPTESTMQ(low, x, inexact)
		VPSRAVQ(shift, x, x)
		VPMULLQ(inverse, x, x)
		VPABSQ(x, size)
		VPCMPUQ(U8(greater), limit, size, large)
		KORTESTB(inexact, large)
		JNE(LabelRef("stop"))
		VPMOVQD(x, at(steps, i, 4))
		ADDQ(U8(8), done)
	})
	Label("stop")
	Store(done, ReturnIndex(0))
	finish()
}

func (v isa) differences() {
	v.function("differences", "func(dst, numbers *int32, n int)")
	dst, numbers := argument("dst"), argument("numbers")
	loop("group", argument("n"), v.lanes, func(i GPVirtual) {
		x := ZMM()
		VMOVUPS(at(numbers, i, 4).Offset(4), x)
		VPSUBD(at(numbers, i, 4), x, x)
		VMOVUPS(x, at(dst, i, 4))
	})
	finish()
}

func (v isa) codes() {
	v.function("codes", "func(codes *uint32, numbers *int32, n int, center int32, zigzag uint32) (greatest uint32, nonzero int)")
	codes, numbers, nonzero := argument("codes"), argument("numbers"), counter()
	center, zigzag, greatest, flip := v.splat32("center"), v.splat32("zigzag"), v.constant(0), ZMM()
	VPSUBD(zigzag, greatest, flip)
	loop("group", argument("n"), v.lanes, func(i GPVirtual) {
		x, sign, set := ZMM(), ZMM(), K()
		VMOVUPS(at(numbers, i, 4), x)
		VPSUBD(center, x, x)
		VPSRAD(U8(31), x, sign)
		VANDPS(flip, sign, sign)
		VPSLLVD(zigzag, x, x)
		VXORPS(sign, x, x)
		VMOVUPS(x, at(codes, i, 4))
		VPMAXUD(x, greatest, greatest)
		VPTESTMD(x, x, set)
		tally(set, nonzero)
	})
	Store(v.foldLanes(greatest, VPMAXUD), Return("greatest"))
	Store(nonzero, Return("nonzero"))
	finish()
}

func (v isa) gather() {
	v.function("gather", "func(places, codes *uint32, n int) int")
	codes := argument("codes")
	found, addPlaces := v.listPlaces(argument("places"), 16)
	loop("group", argument("n"), v.lanes, func(i GPVirtual) {
		x, set := ZMM(), K()
		VMOVUPS(at(codes, i, 4), x)
		VPTESTMD(x, x, set)
		compress(x, set, codes, found)
		addPlaces(set)
	})
	Store(found, ReturnIndex(0))
	finish()
}

// pack handles widths up to 8.
func (v isa) pack() {
	v.function("pack", "func(packed *byte, numbers *uint32, n int, width, keep, escape uint32, fields uint64) int")
	packed, numbers, fields, deeper, width := argument("packed"), argument("numbers"), argument("fields"), counter(), GP64()
	Load(Param("width"), width.As32())
	keep, escape := v.splat32("keep"), v.splat32("escape")
	low := v.lowBits(keep)
	const notLess = 5
	loop("group", argument("n"), v.lanes, func(i GPVirtual) {
		x, excess, escaped, bytes := ZMM(), ZMM(), K(), XMM()
		VMOVUPS(at(numbers, i, 4), x)
		VPCMPUD(U8(notLess), escape, x, escaped)
		VPSUBD(escape, x, excess)
		kept := ZMM()
		VANDPS(low, excess, kept)
		VPADDD(escape, kept, kept)
		VPMINUD(kept, x, x)
		VPSRLVD(keep, excess, excess)
		compress(excess, escaped, numbers, deeper)
		tally(escaped, deeper)
		VPMOVDB(x, bytes)
		for half := range 2 {
			word := GP64()
			VPEXTRQ(U8(half), bytes, word)
			PEXTQ(fields, word, word)
			MOVQ(word, Mem{Base: packed})
			ADDQ(width, packed)
		}
	})
	Store(deeper, ReturnIndex(0))
	finish()
}
