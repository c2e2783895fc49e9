package tests

import (
	"testing"

	"meterline/client"
)

func TestABatchThatIsWrittenAgainKeepsItsOrderAndValues(t *testing.T) {
	c := startCluster(t, setup{})
	var b client.Batch
	add := func(feeder, meter string, at int64, value float64) {
		check(t, b.Add(client.Point{Feeder: feeder, Meter: meter, Channel: "p.kw", Time: (epoch + at) * 1e9, Value: value}))
	}
	write := func() { check(t, c.db.WriteBatch(t.Context(), &b)) }
	check(t, c.db.DeclareIDs(t.Context(), client.IDsUnique))
	add("2", "corrected", 0, 1)
	add("1", "corrected", 10, 5)
	write()
	add("2", "corrected", 10, 9)
	write()
	c.wantCopies("corrected", "1@10=9 2@0=1 2@10=9")

	b.Reset()
	add("1", "namesakes", 0, 1)
	add("2", "namesakes", 0, 2)
	write()
	c.wantCopies("namesakes", "1@0=2 2@0=2")
	check(t, c.db.DeclareIDs(t.Context(), client.IDsPerFeeder))
	write()
	c.wantCopies("namesakes", "1@0=1 2@0=2")
}
