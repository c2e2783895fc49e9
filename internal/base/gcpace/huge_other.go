//go:build !linux

package gcpace

type hugePages struct{}

func newHugePages() *hugePages { return nil }

func (*hugePages) step() {}
