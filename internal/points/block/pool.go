//go:build !race

package block

import "sync"

type pool = sync.Pool
