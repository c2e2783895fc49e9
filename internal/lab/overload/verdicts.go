package overload

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// verdicts prints figures beside their targets, and counts the misses.
type verdicts struct {
	out    io.Writer
	missed int
}

func (v *verdicts) say(format string, args ...any) { fmt.Fprintf(v.out, format+"\n", args...) }

func (v *verdicts) judge(measure, figure, target string, met bool) {
	word := "ok"
	if !met {
		word, v.missed = "MISSED", v.missed+1
	}
	v.say("%-6s %-48s %-24s target: %s", word, measure, figure, target)
}

func (v *verdicts) atMost(measure string, wait, limit time.Duration) {
	v.judge(measure, text(wait), "at most "+text(limit), wait <= limit)
}

func (v *verdicts) show(phase string, s *stream, during span) figures {
	f := s.in(during)
	v.say("  %-10s %-14s offered %7.0f/s  served %7.0f/s  p50 %9s  p99 %9s  failed %6d  not sent %d",
		phase, s.name, f.offered, f.served, text(f.p50), text(f.p99), f.failed, f.unsent)
	return f
}

func (v *verdicts) showErrors(streams ...*stream) {
	for _, s := range streams {
		kinds := slices.SortedFunc(maps.Keys(s.errors), func(a, b string) int { return s.errors[b] - s.errors[a] })
		for _, kind := range kinds[:min(len(kinds), 4)] {
			v.say("  %d %s failed with: %s", s.errors[kind], s.name, kind)
		}
	}
}

// missError says how many targets were missed.
type missError int

func (m missError) Error() string { return fmt.Sprintf("targets missed: %d", int(m)) }

func (v *verdicts) err() error {
	if v.missed > 0 {
		return missError(v.missed)
	}
	return nil
}

func text(wait time.Duration) string {
	if wait == never {
		return "never"
	}
	return fmt.Sprintf("%.1f ms", wait.Seconds()*1000)
}
