package params

import "meterline/client"

// FeederTerm is one feeder or span of a list, as it was typed.
type FeederTerm struct {
	Text  string
	Spans []client.FeederSpan
}

// FeederTerms takes apart the feeders of a selection that has been checked.
func (s Selection) FeederTerms() (terms []FeederTerm) {
	for _, item := range items(s.Feeders) {
		spans, _ := feederList([]string{item})
		terms = append(terms, FeederTerm{item, spans})
	}
	return terms
}
