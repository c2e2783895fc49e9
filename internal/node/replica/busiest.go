package replica

import (
	"meterline/internal/wire/protocol"
)

// Busiest returns those of the ranges led here.
func (h *Host) Busiest() []protocol.BusyRange {
	var led []protocol.BusyRange
	for _, s := range h.ordered {
		if s.leader != nil && s.hasLiveMajority() {
			stats := s.stats()
			led = append(led, protocol.BusyRange{
				Range: s.rangeID, Span: s.state.Descriptor.Span, Leader: h.Self.Name,
				Bytes: stats.Bytes, ReadRate: stats.ReadRate, WriteRate: stats.WriteRate, Cores: stats.Load,
			})
		}
	}
	return protocol.Busiest(led)
}
