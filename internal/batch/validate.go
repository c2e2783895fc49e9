package batch

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"meterline/internal/keys"
)

// Validate checks all that a batch from outside could get wrong: its framing,
// the order and spelling of its keys, its times, and its trailer.
func (b Batch) Validate() error {
	if len(b) > 0 && b[0] != version {
		return fmt.Errorf("%w: %w (%d)", ErrMalformed, ErrVersion, b[0])
	}
	if err := b.validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

func (b Batch) validate() error {
	t, _ := b.trailer()
	if t.count == 0 || uint64(len(b)) > math.MaxUint32 {
		return fmt.Errorf("it must hold 1 to %d points", MaxPoints)
	}
	r := b.parser()
	defer r.release()
	var names nameChecker
	for position := 1; r.next(); position++ {
		err := names.check(r)
		if err == nil {
			err = checkPoints(r)
		}
		if err != nil {
			return fmt.Errorf("series %d: %w", position, err)
		}
	}
	switch {
	case r.bad:
		return errors.New("a record is unreadable or out of order")
	case r.left != 0:
		return errors.New("it holds fewer points than it says")
	case t.count > 1 && (r.base+t.time != r.time[0] || !bytes.Equal(t.series, r.series())):
		return errors.New("its last key is not what it says")
	}
	return nil
}

// A nameChecker remembers enough of the key before to look only at what changed.
type nameChecker struct {
	// A change within the pair's last numberSize bytes is to a number, which must stay below numberLimit.
	numberSize  int
	numberLimit uint64
	channel     []byte
}

func (c *nameChecker) check(r *parser) error {
	changed, how := int(r.control&pairMask), r.control>>channelShift&3
	if before := c.channel; how != channelSame || changed == 0 {
		if c.channel = r.channelName(); changed == 0 && bytes.Compare(before, c.channel) >= 0 {
			return errors.New("channels are out of order")
		}
	}
	series := r.series()
	if changed <= c.numberSize && r.tail&lowBytes(c.numberSize) < c.numberLimit && how != channelNamed && series[0] == keys.SpacePoints {
		return nil
	}
	if err := keys.CheckSeries(series); err != nil {
		return err
	}
	_, id, channel, _ := keys.Cut(series)
	if len(channel) != r.keyEnd-r.pairEnd {
		return keys.ErrMalformed
	}
	if c.numberSize, c.numberLimit = len(id)-1, keys.NumberLimit(id); c.numberSize >= pairLiteral {
		c.numberLimit = 0
	}
	return nil
}

func checkPoints(r *parser) error {
	times := r.times
	for i := 1; i < len(times); i++ {
		if times[i] <= times[i-1] {
			return errors.New("times are out of order")
		}
	}
	if r.time[0] == keys.MaxTime {
		return errors.New("a time is too late")
	}
	if r.key[keyLead] == keys.SpaceDirectory && (len(times) > 0 || r.time[0] != 0 || math.Float64bits(r.value[0]) != 0) {
		return errors.New("a directory entry must be one point, at time 0 with value 0")
	}
	return nil
}
