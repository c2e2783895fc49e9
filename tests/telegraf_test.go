package tests

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

// telegrafSettings are one table of Telegraf's configuration.
type telegrafSettings map[string]string

// guidesTelegraf returns the guide's tables by name.
func guidesTelegraf(t *testing.T) map[string]telegrafSettings {
	guide, err := os.ReadFile("../docs/guide/collectors.md")
	check(t, err)
	tables := map[string]telegrafSettings{}
	for _, table := range regexp.MustCompile(`(?m)^\[+([\w.]+)\]+\n((?:  .*\n)+)`).FindAllStringSubmatch(string(guide), -1) {
		tables[table[1]] = telegrafSettings{}
		for _, setting := range regexp.MustCompile(`(?m)^  (\w+) = ([^#\n]*)`).FindAllStringSubmatch(table[2], -1) {
			tables[table[1]][setting[1]] = strings.Trim(setting[2], `"'[] `)
		}
	}
	return tables
}

// What Telegraf does without these is in journal/bugs/telegraf-drops-batches.md.
func TestTheGuidesOutputsAvoidTelegrafsLosses(t *testing.T) {
	tables := guidesTelegraf(t)
	for _, name := range []string{"outputs.influxdb", "outputs.influxdb_v2", "outputs.influxdb_v3"} {
		output := tables[name]
		timeout, _ := time.ParseDuration(output["timeout"])
		check(t, expect(output["urls"] == "https://127.0.0.1:8419", "%s may wait for a silent machine", name))
		check(t, expect(timeout >= time.Minute && output["rate_limit"] == "", "%s may not get a wide batch through: %v", name, output))
	}
	check(t, expect(strings.Contains(tables["outputs.influxdb_v3"]["metricpass"], "math.isFinite"), "a NaN reaches the version 3 output"))
}

// wideBatch has a line for each second from the epoch.
func wideBatch(lines, lineBytes int) string {
	const fields = 25
	head, end := "power,feeder=1,meter=1 kw=1", len(fmt.Sprintf(" %d\n", epoch))
	for left := fields; left > 0; left-- {
		head += fmt.Sprintf(",%0*d=1", (lineBytes-end-len(head))/left-len(",=1"), left)
	}
	var batch strings.Builder
	for second := range lines {
		fmt.Fprintf(&batch, "%s %d\n", head, epoch+second)
	}
	return batch.String()
}

func TestTheGuidesBatchOfWideLinesIsSavedBesideAFrozenNode(t *testing.T) {
	const lineBytes = 3300
	lines, err := strconv.Atoi(guidesTelegraf(t)["agent"]["metric_batch_size"])
	check(t, err)
	c, visitor := startSecured(t)
	own, token := filepath.Join(c.secrets, "gateway"), secret(t, c.secrets, "write", "token")
	g := c.startGateway(visitor, "--credentials", own)

	batch := wideBatch(lines, lineBytes)
	check(t, expect(len(batch) == lines*lineBytes, "the batch has %d bytes", len(batch)))
	body, ranges := zipped(batch), c.settle()
	frozen := ranges[len(ranges)-1].leader
	frozen.pause()
	defer frozen.resume()
	eventually(t, "the batch to be saved", func() error {
		return keptByVersion1(t, g.post(body, "Content-Encoding", "gzip", "Authorization", "Token "+token))
	})
	wantWideBatch(t, without(c.nodes, frozen)[0], lines)
}

// Telegraf's version 1 output drops a batch on a 413.
func TestTheGuidesBatchOfVeryWideLinesIsSaved(t *testing.T) {
	lines, err := strconv.Atoi(guidesTelegraf(t)["agent"]["metric_batch_size"])
	check(t, err)
	n, body := startCluster(t, setup{}).nodes[0], zipped(wideBatch(lines, 3400))
	eventually(t, "the batch to be saved", func() error {
		answer, _ := n.send(http.MethodPost, "/write?precision=s", body, "Content-Encoding", "gzip")
		return keptByVersion1(t, answer)
	})
	wantWideBatch(t, n, lines)
}

func keptByVersion1(t *testing.T, answer outcome) error {
	check(t, expect(answer.code/100 != 4, "the version 1 output drops the batch: %v", answer))
	return answer.is(http.StatusNoContent)
}

func wantWideBatch(t *testing.T, n *node, lines int) {
	var want []string
	for second := range lines {
		want = append(want, fmt.Sprintf("%d=1", second))
	}
	wantPoints(t, n, "meter=1&channel=power.kw", want...)
}
