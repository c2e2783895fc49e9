package main

import (
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"

	"github.com/spf13/cobra"
)

// addProfileFlag lets a driver be profiled during one part of a long run.
func addProfileFlag(root *cobra.Command) {
	port := root.PersistentFlags().Int("pprof", 0, "serve Go's profiles at /debug/pprof/ on this loopback `port`")
	root.PersistentPreRunE = func(*cobra.Command, []string) error {
		if *port == 0 {
			return nil
		}
		listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(*port)))
		if err != nil {
			return err
		}
		mux := http.NewServeMux()
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		go http.Serve(listener, mux) //nolint:errcheck // it ends with the program
		return nil
	}
}
