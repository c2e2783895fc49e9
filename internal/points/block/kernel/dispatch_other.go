//go:build !amd64 || purego

package kernel

func detect() Level { return Plain }

// These are called only above Plain.

func unpackVector(_, _ []uint32, _ []byte, _ Tier) int                  { panic("unreachable") }
func accumulateVector([]int32, []uint32, int, Fold)                     { panic("unreachable") }
func shortVector([]int64, []float64, *Short, int64) (uint32, int, bool) { panic("unreachable") }
func flatVector([]int64, []float64, []uint32, *Flat)                    { panic("unreachable") }
func rampVector([]int64, int64, int64)                                  { panic("unreachable") }
func reduceVector([]int32) (_, _ int32, _ int64)                        { panic("unreachable") }

// These leave every element to plain Go.

func offsetVector([]int64, []uint32, Fold, int64) int                 { return 0 }
func widenVector([]int64, []int32, int64, int64) int                  { return 0 }
func floatsVector([]float64, []int32, int64, int64, Decimal) int      { return 0 }
func quantizeVector([]int64, []uint32, []float64, Decimal) (_, _ int) { return 0, 0 }
func narrowVector([]int32, []int64, int64, Divisor) int               { return 0 }
func differencesVector(_, _ []int32) int                              { return 0 }
func codesVector([]uint32, []int32, Fold) (int, uint32, int)          { return 0, 0, 0 }
func gatherVector(_, _ []uint32) (_, _ int)                           { return 0, 0 }
func packVector([]byte, []uint32, Tier) (_, _ int)                    { return 0, 0 }

// Prefetch does nothing here.
func Prefetch([]uint32) {}
