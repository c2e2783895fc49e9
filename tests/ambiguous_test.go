package tests

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"meterline/client"
)

// The client judges so many unknown meters by a sample, which misses the last two. It learns of them only from the last piece.
func TestALargeBatchWithAnAmbiguousPointIsNotCalledRefusedOncePartIsSaved(t *testing.T) {
	c := startCluster(t, setup{})
	c.hold()
	const at = epoch * 1e9
	var lines strings.Builder
	var points []client.Point
	for meter := range 300 {
		lines.WriteString(copyLines(strconv.Itoa(meter), "@0=1"))
		for slot := range int64(1000) {
			points = append(points, client.Point{Meter: strconv.Itoa(meter), Channel: "v", Time: slotTime(slot), Value: reading(meter, slot)})
		}
	}
	path := filepath.Join(t.TempDir(), "lines")
	check(t, os.WriteFile(path, []byte(lines.String()), 0o600))
	check(t, c.command("write", path, "--precision", "s").is(0))
	c.send("moved", "1@0=5")
	c.send("twice", "1@0=5 2@0=6")
	points = append(points, client.Point{Meter: "moved", Channel: "p.kw", Time: at, Value: 7}, client.Point{Meter: "twice", Channel: "p.kw", Time: at, Value: 7})

	err := c.db.Write(t.Context(), points)
	_, ambiguous := errors.AsType[*client.AmbiguousError](err)
	check(t, expect(ambiguous && errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrRefused), "the write ended with %v", err))
	c.wantCopies("twice", "1@0=5 2@0=6")
	check(t, c.db.Write(t.Context(), points[len(points)-2:len(points)-1]))
	c.wantCopies("moved", "1@0=7")
}
