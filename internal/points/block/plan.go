package block

import (
	"math"
	"math/bits"

	"meterline/internal/points/block/kernel"
)

// A planner chooses the tiers for a list of codes.
//
// After some tiers, the codes below a floor are done and the others have given
// up their low `shift` bits. The planner takes, each time, the tier with the
// least cost in its own bits plus the entropy of the codes that it leaves. It
// works on a histogram with four bins to an octave, and in integers, so that
// every machine makes the same plan.
type planner struct {
	counts [binCount]uint32
	// above[b] counts the codes in bin b and up. spread[b] sums, over those
	// codes, log2(their bin's width / their bin's count).
	above, spread [binCount + 1]int64
	tiers         [maxTiers]kernel.Tier
}

const (
	binCount = 124
	// Costs are in 1/one of a bit, and counts in 1/one of a code.
	oneBits = 8
	one     = 1 << oneBits
	// plannedCodes bounds the codes that go into the histogram.
	plannedCodes = 512
	// tierBits is what one more tier costs: its header and padding, and something for its time.
	tierBits = 32
	// A list of at most this many bits is not worth planning.
	smallListBits = 96
	// A shorter list than this is not worth a histogram.
	minSurveyed = 64
)

func binOf(code uint32) (bin, shift uint32) {
	shift = uint32(bits.Len32(code|4) - 3)
	return 4*shift + code>>(shift&31), shift
}

func binShift(bin int) int { return max(0, bin/4-1) }

func binStart(bin int) uint64 { return uint64(bin-4*binShift(bin)) << binShift(bin) }

// logs[n] is log2(n) in 1/one of a bit.
var logs = func() (table [2*plannedCodes + 1]int16) {
	for n := 1; n < len(table); n++ {
		table[n] = int16(math.Round(one * math.Log2(float64(n))))
	}
	return table
}()

// plan returns tiers that hold codes up to greatest, valid until the next call.
func (p *planner) plan(codes []uint32, greatest uint32) []kernel.Tier {
	tiers := p.tiers[:0]
	if greatest == 0 {
		return tiers
	}
	var floor uint64
	var shift uint32
	switch {
	case len(codes)*bits.Len32(greatest) <= smallListBits || greatest == 1:
	case len(codes) < minSurveyed:
		if tier, ok := firstOfTwo(codes, greatest); ok {
			tiers, floor = append(tiers, tier), uint64(tier.Escape())
		}
	default:
		overhead := int64(tierBits * one * one / p.survey(codes, greatest))
		for len(tiers) < maxTiers-2 {
			tier, ok := p.bestTier(floor, shift, greatest, overhead)
			if !ok {
				break
			}
			tiers = append(tiers, tier)
			floor, shift = floor+uint64(tier.Escape())<<shift, shift+tier.Keep
		}
	}
	width := lastWidth(floor, shift, greatest)
	if width > kernel.MaxWidth {
		tiers = append(tiers, kernel.Tier{Width: kernel.MaxWidth, Keep: kernel.MaxWidth})
		width -= kernel.MaxWidth
	}
	return append(tiers, kernel.Tier{Width: width, Keep: width, Last: true})
}

// firstOfTwo plans a short list: one width for most codes, and a second tier for the outliers.
func firstOfTwo(codes []uint32, greatest uint32) (best kernel.Tier, found bool) {
	var needing [34]uint8
	for _, code := range codes {
		needing[bits.Len64(uint64(code)+1)]++
	}
	whole := bits.Len32(greatest)
	least, escapes := len(codes)*whole, int(needing[whole+1])
	for width := whole - 1; width > 0 && escapes*whole < least; width-- {
		escapes += int(needing[width+1])
		if cost := len(codes)*width + escapes*whole + tierBits*3/4; cost < least && width < kernel.MaxWidth {
			best, least, found = kernel.Tier{Width: uint32(width)}, cost, true
		}
	}
	return best, found
}

func lastWidth(floor uint64, shift, greatest uint32) uint32 {
	return uint32(bits.Len64((uint64(greatest)-floor)>>shift | 1))
}

// survey fills the histogram from every stride'th code.
func (p *planner) survey(codes []uint32, greatest uint32) (stride int) {
	top, _ := binOf(greatest)
	clear(p.counts[:top+1])
	stride = max(len(codes)/plannedCodes, min(2, len(codes)/128)) | 1
	for i := 0; i < len(codes); i += stride {
		bin, _ := binOf(codes[i])
		p.counts[bin]++
	}
	// The sample may have missed the tail, which still has to be paid for.
	p.counts[top] = max(p.counts[top], 1)
	var above, spread int64
	p.above[top+1], p.spread[top+1] = 0, 0
	for bin := int(top); bin >= 0; bin-- {
		count := int64(p.counts[bin])
		above += count * one
		spread += count * one * (int64(binShift(bin))*one - int64(logs[count]))
		p.above[bin], p.spread[bin] = above, spread
	}
	return stride
}

// tail estimates the count of the codes from floor up, and their entropy.
func (p *planner) tail(floor uint64) (count, entropy int64) {
	bin, shift := binOf(uint32(floor))
	past := int64(floor&(1<<(shift&31)-1)) << oneBits >> (shift & 31)
	count = p.above[bin] - (p.above[bin]-p.above[bin+1])*past>>oneBits
	spread := p.spread[bin] - (p.spread[bin]-p.spread[bin+1])*past>>oneBits
	return count, spread + count*int64(logs[(count+one-1)>>oneBits])
}

// bestTier returns false if the remaining codes are best put in one last tier.
func (p *planner) bestTier(floor uint64, shift, greatest uint32, overhead int64) (best kernel.Tier, found bool) {
	count, _ := p.tail(floor)
	last := lastWidth(floor, shift, greatest)
	least := count * int64(last) * one
	if least < 2*overhead {
		return best, false
	}
	first, _ := binOf(uint32(floor))
	bin := int(first)
	// A tier with `choice` bits beyond those it keeps suits an escape rate of
	// 2^-choice, so only the two widths around that quantile are tried.
	for choice := uint32(1); choice <= min(7, best.Width-best.Keep+2) && choice < last; choice++ {
		for p.above[bin+1] > count>>choice {
			bin++
		}
		quantile := (binStart(bin+1) - floor) >> shift
		wide := uint32(max(0, bits.Len64(quantile+quantile>>choice)-int(choice)))
		for keep := max(wide, 1) - 1; keep <= wide; keep++ {
			tier := kernel.Tier{Width: min(keep+choice, kernel.MaxWidth)}
			if tier.Keep = tier.Width - choice; tier.Width < keep+choice {
				tier.Keep = kernel.MaxWidth
			}
			nextFloor, nextShift := floor+uint64(tier.Escape())<<shift, shift+tier.Keep
			if nextFloor > uint64(greatest) {
				continue
			}
			left, entropy := p.tail(nextFloor)
			// Later tiers spend at least a bit a code. Half a bit is added for missing
			// the entropy and for the time that they take to unpack.
			rest := max(entropy+left*(one/2-int64(nextShift)*one), left*one)
			if cost := count*int64(tier.Width)*one + rest + overhead; cost < least {
				best, least, found = tier, cost, true
			}
		}
	}
	return best, found
}
