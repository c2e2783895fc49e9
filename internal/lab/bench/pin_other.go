//go:build !linux

package bench

import "errors"

func vacateCores(int) ([]int, error) { return nil, errors.New("--pin needs Linux") }
