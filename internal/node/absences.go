package node

import "meterline/internal/base/format"

// Partners tell each other whom they miss, so that the wait for a repair outlasts any one process.

func (n *Node) listAbsences() (field format.Field[format.V6, Absences]) {
	var list Absences
	for _, name := range n.peers.Missing() {
		if !n.peers.IsDated(name) {
			continue
		}
		absence := Absence{Name: name, For: n.peers.Away(name)}
		if since, lately := n.balancer.SinceDark(n.now, n.peers.Zone(name)); lately {
			absence.SinceDark = &since
		}
		list = append(list, absence)
	}
	if len(list) > 0 {
		format.Put(&field, list)
	}
	return field
}

func (n *Node) hearAbsences(e *Envelope) {
	list, _ := e.Absences.Get()
	for _, absence := range list {
		if n.peers.HearAway(e.Header.From.Name, absence.Name, absence.For) && absence.SinceDark != nil {
			n.balancer.NoteDark(n.peers.Zone(absence.Name), n.now-*absence.SinceDark)
		}
	}
}
