package node

import (
	"slices"
	"strings"
)

// seeds are the addresses given to a node to join by, and what has been heard from them.
type seeds struct {
	addrs []string
	// firstKnock is the number sent to the first. An answer returns it, and so shows a seed whatever it calls itself.
	firstKnock uint64
	answers    []seedAnswer
	// rooted marks those that have heard of the root range running. The others may be waiting for a knock.
	rooted []bool
}

type seedAnswer uint8

const (
	noAnswer seedAnswer = iota
	// unsure seeds have no cluster, but may be about to join one.
	unsure
	unfounded
)

func newSeeds(addrs []string, self string, firstKnock uint64) seeds {
	addrs = slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return addr == self })
	return seeds{addrs: addrs, firstKnock: firstKnock, answers: make([]seedAnswer, len(addrs)), rooted: make([]bool, len(addrs))}
}

func (s *seeds) knock(seed int) uint64 { return s.firstKnock + uint64(seed) }

func (s *seeds) sent(knock uint64) bool { return knock-s.firstKnock < uint64(len(s.addrs)) }

func (s *seeds) noteAnswer(knock uint64, isUnsure bool) {
	switch {
	case !s.sent(knock):
	case isUnsure:
		s.answers[knock-s.firstKnock] = unsure
	default:
		s.answers[knock-s.firstKnock] = unfounded
	}
}

func (s *seeds) noteRooted(knock uint64) {
	if s.sent(knock) {
		s.rooted[knock-s.firstKnock] = true
	}
}

func (s *seeds) silent() bool { return slices.Contains(s.answers, noAnswer) }

func (s *seeds) allSilent() bool {
	return !slices.ContainsFunc(s.answers, func(a seedAnswer) bool { return a != noAnswer })
}

// unheard lists the seeds that may belong to a cluster.
func (s *seeds) unheard() string {
	var addrs []string
	for i, addr := range s.addrs {
		if s.answers[i] != unfounded {
			addrs = append(addrs, addr)
		}
	}
	return strings.Join(addrs, ", ")
}
