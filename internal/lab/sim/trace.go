package sim

import (
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"io"
	"regexp"
)

// wireTrace is a trace that also wants a line for every message and answer.
// Two programs that give the same one have sent the same bytes at the same times.
type wireTrace struct{ io.Writer }

func (w *world) logWire(data []byte, format string, args ...any) {
	if w.tracesWire {
		w.logf("%s at %d ns: %d bytes, %08x", fmt.Sprintf(format, args...), w.now, len(data), crc32.ChecksumIEEE(data))
	}
}

// logValue traces a checksum of values, which must hold no pointer.
func (w *world) logValue(what string, values ...any) {
	if w.tracesWire {
		w.logWire(fmt.Append(nil, values...), "%s", what)
	}
}

// hashed returns a hash of a run's wireTrace, and of whether it failed.
func hashed(run func(trace io.Writer) (Counts, error)) uint64 {
	hash := fnv.New64a()
	_, err := run(wireTrace{hash})
	fmt.Fprint(hash, err != nil) // a panic's text has addresses
	return hash.Sum64()
}

// hashLine prints a seed or a story, and its hash.
const hashLine = "hash %v %016x\n"

var hashLinePattern = regexp.MustCompile(`(?m)^hash (\S+) ([0-9a-f]{16})$`)

func readHashes(output string) map[string]string {
	hashes := map[string]string{}
	for _, line := range hashLinePattern.FindAllStringSubmatch(output, -1) {
		hashes[line[1]] = line[2]
	}
	return hashes
}
