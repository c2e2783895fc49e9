package cli

import (
	"fmt"
	"io"
	"os"
	"time"
)

// progress redraws one line on a terminal, and elsewhere adds a line now and then.
type progress struct {
	out           io.Writer
	file          *os.File
	redraw, drawn bool
	start, shown  time.Time
}

func newProgress(out io.Writer, in io.Reader) *progress {
	file, _ := in.(*os.File)
	return &progress{out: out, file: file, redraw: isTerminal(out), start: time.Now(), shown: time.Now()}
}

func (p *progress) show(saved int) {
	p.say(func() string {
		line := fmt.Sprintf("%s saved, %.1f million a second", count(saved, "point"), float64(saved)/1e6/time.Since(p.start).Seconds())
		if info, err := p.file.Stat(); err == nil && info.Size() > 0 {
			if read, err := p.file.Seek(0, io.SeekCurrent); err == nil && read > 0 {
				line = fmt.Sprintf("%d%% read, %s", 100*read/info.Size(), line)
			}
		}
		return line
	})
}

// say asks for the line only if one is due.
func (p *progress) say(text func() string) {
	if !p.redraw && time.Since(p.shown) < 5*time.Second {
		return
	}
	p.shown = time.Now()
	line := text()
	if p.redraw {
		fmt.Fprint(p.out, "\x1b[K", line, "\r")
		p.drawn = true
	} else {
		fmt.Fprintln(p.out, line)
	}
}

func (p *progress) clear() {
	if p.drawn {
		fmt.Fprint(p.out, "\x1b[K")
	}
}
