package block

import (
	"math/bits"

	"meterline/internal/points/block/kernel"
)

// sampleSize is how many numbers are looked at to find the middle of a list.
const sampleSize = 15

// sample returns evenly spaced numbers, sorted.
func sample[T int32 | int64](room *[sampleSize]T, numbers []T) []T {
	n := min(sampleSize, len(numbers))
	stride := len(numbers) / n
	if stride > 2 {
		stride = (stride - 1) | 1 // an even stride would see one side of a series that alternates
	}
	// Moving a number through the sorted ones by min and max takes no branch.
	for i := range n {
		number := numbers[i*stride]
		for j, other := range room[:i] {
			room[j], number = min(other, number), max(other, number)
		}
		room[i] = number
	}
	return room[:n]
}

// chooseFold centers the codes on the usual number, or counts up from the least
// if that is close below it.
func chooseFold(numbers []int32) kernel.Fold {
	least, greatest, sum := kernel.Reduce(numbers)
	n, extent := int64(len(numbers)), int64(greatest)-int64(least)
	switch {
	case extent == 1 && 2*(sum-int64(least)*n) > n:
		return kernel.Fold{Center: greatest, Zigzag: 1}
	case extent <= 1:
		return kernel.Fold{Center: least}
	case least < 0 && greatest > 0 && int64(magnitude(sum)) <= 2*extent:
		return kernel.Fold{Zigzag: 1} // they go both ways and get nowhere
	}
	var room [sampleSize]int32
	sorted := sample(&room, numbers)
	up, around := kernel.Fold{Center: least}, kernel.Fold{Center: sorted[len(sorted)/2], Zigzag: 1}
	if roughBits(sorted, up) <= roughBits(sorted, around) {
		return up
	}
	// A median of few is unsteady, and steps that go both ways nearly always center on zero.
	if sorted[len(sorted)/4] < 0 && sorted[len(sorted)*3/4] > 0 {
		around.Center = 0
	}
	return around
}

func roughBits(numbers []int32, fold kernel.Fold) (sum int) {
	for _, number := range numbers {
		sum += bits.Len32(fold.Code(number))
	}
	return sum
}
