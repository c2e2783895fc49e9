package compress

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/pierrec/lz4/v4"
)

func wantFrame(t *testing.T, frame, want []byte) {
	t.Helper()
	if got, err := io.ReadAll(lz4.NewReader(bytes.NewReader(frame))); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%d bytes came back as %d, or as others: %v", len(want), len(got), err)
	}
	// Go's reader does not insist on this, and the one in C does.
	if size := binary.LittleEndian.Uint32(frame[len(frameStart)-4:]); size&^(1<<31) > MaxFrameBytes || !bytes.HasSuffix(frame[:len(frame)-4], want[max(0, len(want)-endBytes):]) {
		t.Fatalf("the block of %d bytes is too large, or does not end in literals", size)
	}
}

// Each byte of the script is a number, and some repeat it, or add numbers that never repeat.
func FuzzLZ4(f *testing.F) {
	for _, script := range []string{"a", "abab", "aaabbbabcabcabcd", "\xff", "\xfe\xfea\xfe", "ab\xfdab\xfd\xf9ab", "\xff\xff\xff\xff", "\xfe\xfe\xfe\xfe\xfe", strings.Repeat("ab\xf0c\xf1", 9000)} {
		f.Add([]byte(script))
	}
	f.Add(bytes.Repeat([]byte("ab"), 40_000))
	var encoder Words
	var column [MaxWords]uint64
	f.Fuzz(func(t *testing.T, script []byte) {
		var words []uint64
		var runs []Run
		var wantWords, wantRuns []byte
		for _, c := range script {
			count := 1 << max(0, int(c)-0xf0)
			for range min(count, MaxFrameBytes/8-len(words)) {
				word := uint64(c) * 0x0101010101010101
				if c >= 0xf0 && c%2 == 0 {
					word += uint64(len(words))
				}
				words, wantWords = append(words, word), binary.LittleEndian.AppendUint64(wantWords, word)
			}
			if count = min(count, MaxFrameBytes/8-len(wantRuns)/4); count > 0 {
				runs, wantRuns = append(runs, Run{int32(c), int32(count)}), append(wantRuns, bytes.Repeat([]byte{c, 0, 0, 0}, count)...)
			}
		}
		if len(script) > 0 {
			copy(column[:], words)
			wantFrame(t, encoder.AppendFrame([]byte("x"), &column, len(words))[1:], wantWords)
			wantFrame(t, AppendRuns([]byte("x"), runs)[1:], wantRuns)
		}
	})
}

func FuzzGzip(f *testing.F) {
	every := make([]byte, 256)
	for i := range every {
		every[i] = byte(i)
	}
	for _, text := range []string{"", "\n", "14,8812,power.kw,2026-01-01T00:00:00Z,1.25\n14,8812,power.kw,2026-01-01T00:00:10Z,1.3\n", string(every), "ab\n\nabcd\n"} {
		f.Add([]byte(text), uint16(700))
	}
	for _, length := range []int{255, 256, 257, 600, maxDistance - 2, maxDistance - 1, maxDistance} {
		f.Add([]byte(strings.Repeat("x", length)+"\n"), uint16(9000))
	}
	f.Fuzz(func(t *testing.T, text []byte, cut uint16) {
		text = bytes.Repeat(text, 30)
		var rows Rows
		first := text[:min(int(cut), len(text))]
		unzip := func(zipped []byte) ([]byte, error) {
			reader, err := gzip.NewReader(bytes.NewReader(zipped))
			if err != nil {
				return nil, err
			}
			return io.ReadAll(reader)
		}
		zipped := rows.Append(nil, first)
		if got, err := unzip(zipped); !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.Equal(got, first) {
			t.Fatalf("a stream with no end gave %d of %d bytes, and %v", len(got), len(first), err)
		}
		if got, err := unzip(rows.End(rows.Append(zipped, text[len(first):]))); err != nil || !bytes.Equal(got, text) {
			t.Fatalf("%d bytes came back as %d, or as others: %v", len(text), len(got), err)
		}
	})
}
