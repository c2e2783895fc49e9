package settle

import (
	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

// DropOverwritten is for a restore, which knows that what it has written is newer, where a survey might not.
// It gives pick the readings in some of the empty feeder that have another value on named feeders, and drops those that it returns.
func DropOverwritten(c Cluster, within keys.Selection, pick func(rivals map[Reading][]string) ([]Reading, error)) error {
	l := LookUp{Cluster: c}
	for rest := within.Span; !rest.Empty(); {
		part, err := l.firstPart(rest)
		if err != nil {
			return err
		}
		if err := l.eachLook(part.shared, turns.Times{From: within.From, To: within.To}, func(points []stored) error {
			rivals := map[Reading][]string{}
			err := l.eachClash(points, part.feeders, func(own, rival stored) { rivals[own.Reading] = append(rivals[own.Reading], rival.feeder) })
			if err != nil || len(rivals) == 0 {
				return err
			}
			picked, err := pick(rivals)
			if err != nil || len(picked) == 0 {
				return err
			}
			return l.dropReplaced(picked, part.feeders)
		}); err != nil {
			return err
		}
		rest.Start = part.until
	}
	return nil
}
