// Command fleet simulates an outage's queries on a large cluster, and prints a line for each step. See package burstsim.
package main

import (
	"flag"
	"fmt"
	"time"

	"meterline/internal/lab/burstsim"
)

func main() {
	var c burstsim.Config
	flag.Uint64Var(&c.Seed, "seed", 1, "of the dice")
	flag.IntVar(&c.Servers, "servers", 210, "machines that store")
	flag.IntVar(&c.ServerCores, "server-cores", 1, "of each")
	flag.IntVar(&c.Clients, "clients", 89, "machines that ask")
	flag.IntVar(&c.ClientCores, "client-cores", 1, "of each")
	flag.Float64Var(&c.Writing, "writing", 0.28, "cores that writes and upkeep take on a usual server")
	flag.Float64Var(&c.Rate, "rate", 6000, "calm queries a second")
	flag.Float64Var(&c.Burst, "burst", 9, "how many times as many the outage adds")
	flag.DurationVar(&c.Step, "step", 2*time.Second, "time for a line")
	flag.IntVar(&c.Steps, "steps", 7, "of the outage")
	flag.Parse()
	for i, step := range burstsim.Run(c) {
		fmt.Printf("%3s: %s\n", time.Duration(i-1)*c.Step, step)
	}
}
