package exchange

import "slices"

// isTwin reports whether two feeders have the very same step there.
func (s Sides) isTwin(other Sides) bool {
	return s.both() && other.both() && s.Before[0] == other.Before[0] && s.After[0] == other.After[0]
}

// Disputes returns where an exchange has been corrected or withdrawn for only one of some feeders that have the same step, or may have.
// A figure that merges those cannot tell which is meant.
func (s *Store) Disputes(meters []*Meter, merged func(feeder string) bool) (map[Place]bool, error) {
	var disputes [][]Record
	var places []Place
	for _, m := range meters {
		for _, event := range m.byEvent(func(r Record) bool { return r.Scope != Replaced && r.Feeder != "" && merged(r.Feeder) }) {
			if slices.ContainsFunc(event, func(r Record) bool { return !r.sameReadings(event[0]) }) {
				disputes = append(disputes, event)
				for _, r := range event {
					places = append(places, r.place())
				}
			}
		}
	}
	if len(places) == 0 {
		return nil, nil
	}
	around, err := s.Around(places)
	disputed := map[Place]bool{}
	for _, event := range disputes {
		for _, r := range event {
			disputed[r.place()] = slices.ContainsFunc(event, func(other Record) bool {
				here, there := around[r.place()], around[other.place()]
				return !r.sameReadings(other) && (here.isTwin(there) || here.Unseen || there.Unseen)
			})
		}
	}
	return disputed, err
}
