package attribute

import (
	"slices"

	"meterline/internal/points/declared"
)

// Transfer takes one id's entries from a backup to a cluster, so that they say there what they said in the backup.
type Transfer struct {
	// From and To are the ids of the backup and of the cluster.
	From, To declared.IDs
	// Feeders are the restored ones on which the backup has the id. Nil stands for a restore of all.
	Feeders []string
	// Disputed reports whether an attribute may have another value on a feeder that is not restored.
	Disputed func(name string) bool
}

// Entries returns what to store of some entries, in the order in which they take effect.
func (t Transfer) Entries(saved Meter) (entries []Entry) {
	// No entry can name the empty feeder, so what it needs holds on the others too, and their own entries must come with it.
	all := t.Feeders == nil || t.To != declared.IDsUnique && slices.Contains(t.Feeders, "")
	for _, e := range saved {
		if !all && !slices.ContainsFunc(t.Feeders, func(feeder string) bool { return e.HoldsOn(feeder, t.From) }) {
			continue
		}
		if t.From == declared.IDsUnique && t.To != declared.IDsUnique {
			e.Feeder = "" // where it had no effect
		}
		if all || e.Feeder != "" || t.To == declared.IDsUnique {
			entries = append(entries, e)
			continue
		}
		if shared, some := e.only(func(name string) bool { return !t.Disputed(name) }); some {
			entries = append(entries, shared)
		}
		if own, some := e.only(t.Disputed); some {
			for _, own.Feeder = range t.Feeders {
				entries = append(entries, own)
			}
		}
	}
	return entries
}
