package replica

import (
	"meterline/internal/cluster"
	"meterline/internal/storage/wal"
)

// All catching up is from the part of the log that has left memory: for a follower that is
// behind, a seat in recovery, or a new keeper's store. The Host asks its driver for such reads,
// one message's worth at a time, so they hold up no turn and can be given a share of the machine.

// LogRead is a read of the log's files. Any goroutine calls Read, and then the loop calls Done.
type LogRead struct {
	*wal.Fetch
	Done func()
}

// logReads is the reads that the driver has yet to take or to finish.
type logReads struct {
	wanted []LogRead
	open   map[logPlace]bool
	// arrived is the read that is being finished.
	arrived []wal.Entry
	at      logPlace
}

type logPlace struct {
	id    cluster.RangeID
	index uint64
}

// LogReads returns the reads to start. Call it after Flush.
func (h *Host) LogReads() (wanted []LogRead) {
	wanted, h.logReads.wanted = h.logReads.wanted, nil
	return wanted
}

// fetch returns a message's worth of the entries lo to hi-1. If they are not in memory it returns
// none, and calls retry when they are. If another caller waits for the same, this one must ask again later.
func (s *seat) fetch(lo, hi uint64, retry func()) []wal.Entry {
	reads, at := &s.host.logReads, logPlace{s.rangeID, lo}
	if reads.at == at {
		return reads.arrived[:min(uint64(len(reads.arrived)), hi-lo)]
	}
	if reads.open[at] {
		return nil
	}
	f := s.log.Fetch(lo, hi, s.host.Tuning.MessageBytes)
	if f.Bytes() == 0 {
		return mustRead(f.Entries())
	}
	reads.open[at] = true
	fetched := new(f)
	reads.wanted = append(reads.wanted, LogRead{fetched, func() {
		delete(reads.open, at)
		if reads.arrived = mustRead(fetched.Entries()); len(reads.arrived) > 0 {
			reads.at = at
		}
		if !s.retired {
			retry()
			s.touch()
		}
		reads.arrived, reads.at = nil, logPlace{}
	}})
	return nil
}

func mustRead(entries []wal.Entry, err error) []wal.Entry {
	if err != nil {
		panic(DiskError{err})
	}
	return entries
}

func (h *Host) relog(f *wal.Fetch) {
	h.logReads.wanted = append(h.logReads.wanted, LogRead{f, f.Relog})
}
