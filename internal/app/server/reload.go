package server

import (
	"os"

	"meterline/internal/wire/auth"
)

// reloadOn reloads the credentials at each signal, until stop is called.
func reloadOn(signals <-chan os.Signal, guard *auth.Guard) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for {
			select {
			case <-signals:
				guard.Reload()
			case <-stopped:
				return
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}
