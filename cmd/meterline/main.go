// Command meterline runs a node of a Meterline cluster, and talks to one.
package main

import (
	"context"
	"os"

	"meterline/internal/app/cli"
)

func main() {
	os.Exit(cli.Run(context.Background(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
