//go:build !linux

package localcluster

func newTether() (*tether, error) { return newWatchdog() }
