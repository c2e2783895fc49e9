package testport

import (
	"net"
	"os/exec"
	"sync"
	"testing"
)

func TestAReservedPortIsFreeThoughOtherTestsStartPrograms(t *testing.T) {
	var forking sync.WaitGroup
	t.Cleanup(forking.Wait)
	for range 4 {
		forking.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	for range 500 {
		t.Run("", func(t *testing.T) {
			listener, err := net.Listen("tcp", Reserve(t))
			if err != nil {
				t.Fatal(err)
			}
			listener.Close()
		})
	}
}
