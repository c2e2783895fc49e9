// Package kernel holds the inner loops of the block codec. Each has a plain Go
// form, which defines it, and vector forms chosen when the program starts. All
// forms give the same results, so a block's bytes do not depend on the machine.
package kernel

//go:generate go run -C gen . -out ../vector_amd64.s -stubs ../vector_amd64.go -pkg kernel

// Level is a set of vector instructions.
type Level int

// Each level includes the ones before it.
const (
	Plain Level = iota
	AVX2
	AVX512
)

// Slack is the spare capacity, in elements, that some loops need after a slice,
// so that they can finish on a whole vector.
const Slack = 32

var level = detect()

func (l Level) String() string { return [...]string{"plain", "avx2", "avx512"}[l] }

// EachLevel calls f with each level that this machine has in force. It is for
// tests and benchmarks: nothing else may use the package meanwhile.
func EachLevel(f func(Level)) {
	best := level
	defer func() { level = best }()
	for level = Plain; level <= best; level++ {
		f(level)
	}
}

// Tier is the shape of one layer of bit-packed codes. The top 1<<Keep codes are
// escapes: they hold the low Keep bits of a number that goes on in the next tier.
type Tier struct {
	Width uint32 // 1 to MaxWidth
	Keep  uint32 // 0 to Width
	Last  bool   // no code is an escape
}

// MaxWidth bounds a tier's width, so that eight codes fit in 128 bits.
const MaxWidth = 16

// Escape returns the least code that is an escape.
func (t Tier) Escape() uint32 {
	if t.Last {
		return 1 << t.Width
	}
	return 1<<t.Width - 1<<t.Keep
}

// Size returns the bytes that n codes take.
func (t Tier) Size(n int) int { return (n*int(t.Width) + 7) / 8 }

// Fold maps signed numbers to codes that are small near Center.
type Fold struct {
	Center int32
	Zigzag uint32 // 1: codes alternate below and above Center; 0: they count up from it
}

// Code returns the code of a number.
func (f Fold) Code(number int32) uint32 {
	d := number - f.Center
	return uint32(d)<<(f.Zigzag&1) ^ uint32(d>>31)&-f.Zigzag
}

// Number undoes Code.
func (f Fold) Number(code uint32) int32 {
	return int32(code>>(f.Zigzag&1)^-(code&f.Zigzag)) + f.Center
}
