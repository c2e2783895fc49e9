//go:build !amd64

package verify

func (p precision) fold(after int64, times []int64, values []float64) (digest, bool) {
	return p.foldPlain(after, times, values)
}
