// Command gen writes the kernel package's assembly. What each loop computes is
// defined by its plain Go form there.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// isa is a vector width. lanes counts 32-bit lanes.
type isa struct {
	name  string
	lanes int
	full  func() VecVirtual
	half  func() VecVirtual
}

var (
	avx2   = isa{"AVX2", 8, YMM, XMM}
	avx512 = isa{"AVX512", 16, ZMM, YMM}
)

func main() {
	ConstraintExpr("!purego")
	for _, v := range []isa{avx2, avx512} {
		v.unpack()
		v.accumulate()
		v.ramp()
		v.offset()
		v.widen()
		v.floats()
		v.reduce()
		v.flat()
	}
	prefetch()
	avx2.shortInTurn()
	avx512.short()
	avx512.quantize()
	avx512.narrow()
	avx512.differences()
	avx512.codes()
	avx512.gather()
	avx512.pack()
	Generate()
}

func (v isa) wide() bool { return v.lanes == 16 }

func (v isa) function(name, signature string) {
	TEXT(name+v.name, NOSPLIT, signature)
	Pragma("noescape")
}

func finish() {
	VZEROUPPER()
	RET()
}

func argument(name string) GPVirtual {
	r := GP64()
	Load(Param(name), r)
	return r
}

func address(name string) Mem {
	basic, err := Param(name).Resolve()
	if err != nil {
		panic(err)
	}
	return basic.Addr
}

func counter() GPVirtual {
	r := GP64()
	XORQ(r, r)
	return r
}

func at(base, index Register, scale uint8) Mem { return Mem{Base: base, Index: index, Scale: scale} }

// splat32 and splat64 copy an argument to every lane.
func (v isa) splat32(name string) VecVirtual {
	r := v.full()
	VBROADCASTSS(address(name), r)
	return r
}

func (v isa) splat64(name string) VecVirtual {
	r := v.full()
	VBROADCASTSD(address(name), r)
	return r
}

func (v isa) constant(value uint32) VecVirtual {
	scalar, r := GP32(), v.full()
	if value == 0 {
		VXORPS(r, r, r)
		return r
	}
	MOVL(U32(value), scalar)
	VMOVD(scalar, r.AsX())
	VPBROADCASTD(r.AsX(), r)
	return r
}

// lowBits returns 1<<count - 1 in every lane.
func (v isa) lowBits(count VecVirtual) VecVirtual {
	one, r := v.constant(1), v.full()
	VPSLLVD(count, one, r)
	VPSUBD(one, r, r)
	return r
}

// loop runs body at least once, for i = 0, step, ... below n.
func loop(name string, n Register, step int, body func(i GPVirtual)) {
	i := counter()
	Label(name)
	body(i)
	ADDQ(U8(step), i)
	CMPQ(i, n)
	JL(LabelRef(name))
}

// interleaved is a loop whose body takes several vectors at once while there are
// enough, and then one. A vector's instructions form one long chain; the body
// emits each link for all its vectors in turn, so that the processor need not
// look far ahead to find work.
func (v isa) interleaved(n Register, body func(i GPVirtual, vectors int)) {
	vectors := v.lanes / 4
	i, limit := counter(), GP64()
	LEAQ(Mem{Base: n, Disp: -vectors * v.lanes}, limit)
	JMP(LabelRef("enough"))
	Label("several")
	body(i, vectors)
	ADDQ(U8(vectors*v.lanes), i)
	Label("enough")
	CMPQ(i, limit)
	JL(LabelRef("several"))
	Label("one")
	body(i, 1)
	ADDQ(U8(v.lanes), i)
	CMPQ(i, n)
	JL(LabelRef("one"))
}

// inTurn emits each stage for every vector before the next stage.
func inTurn(vectors int, stages ...func(k int)) {
	for _, stage := range stages {
		for k := range vectors {
			stage(k)
		}
	}
}

func (v isa) registers(count int) (registers []VecVirtual) {
	for range count {
		registers = append(registers, v.full())
	}
	return registers
}

// cover runs body over exactly n >= step elements: the last vector overlaps the one before.
func cover(name string, n Register, step int, body func(i GPVirtual)) {
	last := GP64()
	LEAQ(Mem{Base: n, Disp: -step}, last)
	loop(name, last, step, body)
	body(last)
}

// branch emits code for both values of a bool argument, to keep the test out of the loop.
func branch(name string, emit func(label string, set bool)) {
	CMPB(address(name), U8(0))
	JNE(LabelRef(name + "_set"))
	emit("without_"+name, false)
	Label(name + "_set")
	emit("with_"+name, true)
}

// foldLanes combines all lanes into one number.
func (v isa) foldLanes(r VecVirtual, combine func(...Op)) Register {
	other, result := XMM(), GP32()
	if v.wide() {
		VEXTRACTI64X4(U8(1), r, other.AsY())
		combine(other.AsY(), r.AsY(), r.AsY())
	}
	VEXTRACTI128(U8(1), r.AsY(), other)
	combine(other, r.AsX(), r.AsX())
	for _, order := range []uint8{0x4e, 0xb1} {
		VPSHUFD(U8(order), r.AsX(), other)
		combine(other, r.AsX(), r.AsX())
	}
	VMOVD(r.AsX(), result)
	return result
}
