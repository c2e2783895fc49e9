package head

// Snapshot returns a head that has h's present points, whatever h takes later. It must take no writes.
// It copies only the streams, since what they have put in the arena never changes.
func (h *Head) Snapshot() *Head {
	h.table.mu.RLock()
	defer h.table.mu.RUnlock()
	// The serial stays, so that the two share the cache: a stream's state names its contents in both.
	copied := &Head{table: h.table, family: h.family, serial: h.serial, arena: h.arena, minTime: h.minTime, maxTime: h.maxTime, pages: make([]*[pageSeries]stream, len(h.pages))}
	for i, page := range h.pages {
		if page != nil {
			copied.pages[i] = new(*page)
		}
	}
	copied.series.Store(h.series.Load())
	copied.bytes.Store(h.bytes.Load())
	return copied
}
