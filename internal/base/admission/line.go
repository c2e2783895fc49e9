package admission

import "runtime"

// Line lets goroutines on only as fast as the cores get round to them, first come, first served.
//
// net/http makes a goroutine runnable for each connection that has bytes. Thousands of them would stand
// in front of peers' messages and of admitted work, at every step. In a Line they are parked instead.
type Line struct{ front chan struct{} }

// NewLine returns an empty Line.
func NewLine() Line { return Line{make(chan struct{}, runtime.GOMAXPROCS(0))} }

// Pass returns once those before the caller have passed, and the work that was ready has run.
func (l Line) Pass() {
	l.front <- struct{}{}
	runtime.Gosched()
	GiveWay()
	<-l.front
}
