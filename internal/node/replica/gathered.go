package replica

import (
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/wire/protocol"
)

// maxWaves is far more than a write offers any point to.
const maxWaves = 64

// limitByWaves is for a piece whose sender has offered it to a gatherer, and not heard the outcome.
//
// The retry table says at which entry, if any, the range saved a piece of that wave, but not whether these points were in it.
// So they may change nothing that was written or deleted beyond that entry, and are then right either way.
// A wave that is saved later lies beyond what the sender has seen, which has the same effect.
func (s *seat) limitByWaves(w *Write) protocol.Fault {
	if len(w.Waves) == 0 {
		return protocol.Fault{}
	}
	if len(w.Waves) > maxWaves {
		return s.fault(protocol.Invalid, "a piece names too many waves")
	}
	seen := s.indexOf(w.Seen)
	if max(seen, w.Since) > s.state.Applied.Index {
		return s.fault(protocol.Overloaded, "it has yet to apply what the sender has seen")
	}
	undecided := s.fault(protocol.Undecided, "a gatherer that has not answered may have saved the points, and later writes or deletes may have reached them")
	for _, wave := range w.Waves {
		verdict := s.state.Retries.Judge(&rangestate.Write{Writer: wave.Writer, Sequence: wave.Sequence})
		if verdict == rangestate.Saved {
			continue
		} else if verdict != rangestate.Repeated {
			return undecided
		}
		savedAt, _ := s.state.Retries.IndexOf(wave.Writer)
		limited, done := seen >= savedAt, w.Done
		if w.Since = min(w.Since, savedAt); limited {
			seen, w.Seen, w.BeganBy = savedAt, s.stampAt(savedAt), 0
		}
		w.Done = func(result protocol.WriteResult) {
			if code := result.Fault.Code; code == protocol.Overtaken && limited || code == protocol.Outdated && result.Index.Index() > savedAt {
				result.Fault = undecided
			}
			done(result)
		}
	}
	return protocol.Fault{}
}
