package httpapi

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"runtime"
	"strconv"
)

// maxDumped bounds a dump of every stack. Go stops the whole process for it, and peers would call the node silent.
const maxDumped = 500

func goroutineProfile(w http.ResponseWriter, r *http.Request) {
	debug, _ := strconv.Atoi(r.FormValue("debug")) // as package pprof reads it
	if count := runtime.NumGoroutine(); debug >= 2 && count > maxDumped {
		refuse(w, http.StatusServiceUnavailable, fmt.Sprintf("a dump of %d goroutines would stop this node for too long; debug=1 gives their stacks without that", count))
		return
	}
	pprof.Index(w, r)
}
