//go:build !linux

package usage

import "errors"

// VacateCores needs Linux.
func VacateCores(int) ([]int, error) { return nil, errors.New("pinning to cores needs Linux") }
