// Command suite runs Meterline's tests in stages. See docs/internals/testing.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"strings"

	"meterline/internal/lab/suite"
)

func main() {
	var options suite.Options
	flag.Func("stage", "run only these `STAGES`, of deterministic,processes,race,deadlines", func(list string) error {
		options.Stages = append(options.Stages, strings.Split(list, ",")...)
		return nil
	})
	flag.StringVar(&options.Run, "run", "", "run only the tests whose names match this `PATTERN`")
	flag.IntVar(&options.Count, "count", 1, "run each test `N` times")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage: go run ./cmd/suite [flags] [packages]")
		flag.PrintDefaults()
	}
	flag.Parse()
	options.Packages = flag.Args()
	if err := suite.Run(options, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "suite:", err)
		os.Exit(1)
	}
}
