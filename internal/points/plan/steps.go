package plan

import (
	"cmp"
	"errors"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false -file . -o steps_gen.go
//msgp:tuple Steps Grouping Measure Top Values Range Term Test Rank Band
//msgp:ignore Plan Select FeederSpan Source Per Bucket Group Rows Merger
//msgp:limit arrays:2048

// Steps is what follows a plan's source, as it travels to the keepers.
type Steps struct {
	Filter Values
	Groups []Grouping
	Top    Top
	// Bar, if set, is the last of the top rows that the caller has so far.
	Bar *Rank
}

// Grouping is a Group as it travels.
type Grouping struct {
	By       Keys
	Buckets  digest.Buckets
	Measures []Measure
	Having   Condition
	Bands    format.Field[format.V6, Bands]
}

// Steps returns those of the plan, which are nil if it has none, or what is wrong with them.
func (p *Plan) Steps() (*Steps, error) {
	if !p.HasSteps() {
		return nil, nil
	}
	s := &Steps{Filter: p.Filter, Top: p.Top}
	from, to := p.Select.From, p.Select.To
	if p.Source == Latest {
		from, to = keys.MinTime, keys.MaxTime
	} else if buckets, err := p.Bucket.Cut(from, to); err == nil {
		from = startOfRows(&buckets, from)
	}
	for _, g := range p.Groups {
		buckets, err := g.Bucket.Cut(from, to)
		if err != nil {
			return nil, err
		}
		s.Groups, from = append(s.Groups, Grouping{By: g.By, Buckets: buckets, Measures: g.Measures, Having: g.Having}), startOfRows(&buckets, from)
		if len(g.Bands) > 0 {
			format.Put(&s.Groups[len(s.Groups)-1].Bands, g.Bands)
		}
		if buckets.Endless {
			from, to = 0, 1
		}
	}
	return s, s.check(p.Source.Figures())
}

// CheckSteps reports what is wrong with the steps that follow the source.
func (p *Plan) CheckSteps() error {
	_, err := p.Steps()
	return err
}

// startOfRows returns when the first bucket of a window begins, which may be long before the window does.
func startOfRows(b *digest.Buckets, from int64) int64 {
	if !b.Endless {
		from, _ = b.Around(from)
	}
	return from
}

// Cut returns buckets that are right for the times from <= t < to.
func (b Bucket) Cut(from, to int64) (digest.Buckets, error) {
	switch {
	case b.Fixed && (b.Every <= 0 || b.Months != 0):
		return digest.Buckets{}, errors.New("a fixed bucket needs a positive length, and cannot be of months")
	case b.Fixed:
		return digest.Buckets{Width: int64(b.Every), Origin: b.Origin}, nil
	case b.Every == 0 && b.Months == 0:
		return digest.Buckets{Endless: true}, nil
	}
	return digest.NewBuckets(b.Every, b.Months, cmp.Or(b.Zone, time.UTC), from, to)
}

// FitLoadsOf reports whether the keepers of a total have all the figures that the steps use.
func (s *Steps) FitLoadsOf(spec *digest.Spec) bool { return s.check(widthOfLoads(spec)) == nil }

// JudgesMeters reports whether some group is of a meter on all its feeders, and is then filtered, grouped or ranked.
// A keeper can do that only for the meters that it knows to be on one.
func (s *Steps) JudgesMeters() bool {
	by := Series
	for i, g := range s.Groups {
		if by &= g.By; by.spansFeeders() {
			return len(g.Having) > 0 || i+1 < len(s.Groups) || s.Top.K > 0
		}
	}
	return false
}

func (k Keys) spansFeeders() bool { return k&(Feeder|Meter) == Meter }

// depth returns how many of a key's names the rows of a group have in common, if its meter is on one feeder.
func (k Keys) depth() int {
	switch {
	case k&(Meter|Channel) == Meter|Channel:
		return seriesDepth
	case k&Meter != 0:
		return meterDepth
	case k&Feeder != 0:
		return feederDepth
	}
	return 0
}

const (
	feederDepth = iota + 1
	meterDepth
	seriesDepth
)

// appendOf is Of for an encoded key.
func (k Keys) appendOf(dst, series []byte) []byte {
	feeder, meter, channel, _ := keys.Cut(series)
	if k&Feeder == 0 {
		feeder = noID
	}
	if k&Meter == 0 {
		meter = noID
	}
	if k&Channel == 0 {
		channel = nil
	}
	return append(append(append(append(dst, keys.SpacePoints), feeder...), meter...), channel...)
}

var noID = keys.AppendID(nil, "")

// prefixOf returns a series key through its first so many names.
func prefixOf(series []byte, depth int) []byte {
	feeder, meter, _, _ := keys.Cut(series)
	return series[:[...]int{0, 1 + len(feeder), 1 + len(feeder) + len(meter), len(series)}[depth]]
}
