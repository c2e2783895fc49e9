package treesim

import (
	"fmt"
	"time"
)

// Result is all that one cluster showed. Times are simulated seconds.
type Result struct {
	Config Config `json:"config"`
	// Seatless is idle traffic while only the two founding ranges exist.
	Seatless Idle `json:"seatless"`
	// Growing are searches by new clients while ranges split and move at full speed.
	Growing Searches `json:"growing"`
	// FalseAlarms counts the moments, of 50 during growth, at which status called a range unavailable.
	FalseAlarms int     `json:"false_alarms"`
	Grown       Healing `json:"grown"`
	// Height is the true height, and StatusHeight the one that status gives.
	Height       int `json:"height"`
	StatusHeight int `json:"status_height"`

	// Cold and Warm are searches under churn, by new clients and by one that had looked up every range.
	Cold    Searches `json:"cold"`
	Warm    Searches `json:"warm"`
	Churned Healing  `json:"churned"`

	Idle             Idle   `json:"idle"`
	RangeReportPeers Spread `json:"range_report_peers"`
	// Burst is one search each by burstClients new clients.
	Burst           Searches `json:"burst"`
	SkipGraph       Searches `json:"skip_graph"`
	SkipGraphRoutes Spread   `json:"skip_graph_routes"`

	Join      Join       `json:"join"`
	Handovers []Handover `json:"handovers"`

	// AroundHigh are searches under each of the highest ranges while it is down.
	AroundHigh Searches `json:"around_high"`
	RootLost   Outage   `json:"root_lost"`
	HighLost   Outage   `json:"high_lost"`
	Partition  Healing  `json:"partition"`
	Blackout   Healing  `json:"blackout"`
}

const (
	burstClients = 10_000
	growTime     = 60 * time.Second
	// The utility loses 2% of its machines in a day. Here it takes churnTime.
	churnShare = 0.02
	churnTime  = 30 * time.Second
	// Of each hundred ranges, one is made during the churn and one during the partition.
	lateSplits = 100
)

func (c Config) check() error {
	if c.Machines < 2*window || c.Ranges < lateSplits {
		return fmt.Errorf("a study needs at least %d machines and %d ranges", 2*window, lateSplits)
	}
	if c.TopSize < 0 || c.Loss < 0 || c.Loss >= 1 {
		return fmt.Errorf("the top size must not be negative, and the loss must be from 0 to below 1")
	}
	return nil
}

// Run grows a cluster from two ranges and puts it through every experiment.
// It calls progress with the name of each as it begins.
func Run(c Config, progress func(step string)) (Result, error) {
	if err := c.check(); err != nil {
		return Result{}, err
	}
	r := Result{Config: c}
	late := c.Ranges / lateSplits

	progress("founding")
	w := newWorld(c)
	w.run(15 * time.Second)
	r.Seatless = w.measureIdle()

	progress("growth")
	w.grow(len(w.unsplit)-2*late, growTime)
	r.Growing = w.searchDuring(growTime, burstClients, func(int) {
		status, _ := w.anyRunning().tree.Status()
		r.FalseAlarms += min(status.RangesUnavailable, 1)
	})
	w.finishMoves()
	r.Grown = w.measureHealing(1000)

	progress("churn")
	w.run(20 * time.Second)
	r.Cold, r.Warm = w.measureChurn(late, burstClients)
	w.finishMoves()
	r.Churned = w.measureHealing(1000)

	progress("idle")
	w.run(20 * time.Second)
	r.Idle, r.RangeReportPeers = w.measureIdle(), w.rangeReportPeers()
	status, _ := w.anyRunning().tree.Status()
	r.Height, r.StatusHeight = w.shape().height, status.TreeHeight
	r.Burst = w.coldSearches(&tally{}, w.sample(burstClients)).result()
	r.SkipGraph, r.SkipGraphRoutes = w.skipGraphSearches(burstClients)
	r.AroundHigh = w.searchAroundEach(100, 100)

	if c.SearchesOnly {
		return r, nil
	}

	progress("joins and leaves")
	for range 3 {
		r.Handovers = append(r.Handovers, w.measureHandover())
	}
	r.Join = w.measureJoins(min(100, c.Machines/5))
	w.run(10 * time.Second)

	progress("outages")
	r.RootLost = w.measureOutage(w.spans[0], 2000)
	if high := w.highRanges(); len(high) > 1 {
		r.HighLost = w.measureOutage(high[1], 2000)
	}
	progress("partition")
	r.Partition = w.measurePartition(0.05, late, 2000)
	progress("blackout")
	r.Blackout = w.measureBlackout(true, 2000)
	return r, nil
}

// searchDuring runs for d, with n searches by new clients spread over it. It calls also between them.
func (w *world) searchDuring(d time.Duration, n int, also func(searches int)) Searches {
	const rounds = 50
	var t tally
	for range rounds {
		w.run(d / rounds)
		w.coldSearches(&t, w.sample(n/rounds))
		also(n / rounds)
	}
	return t.result()
}

func (w *world) measureChurn(splits, searches int) (cold, warm Searches) {
	veteran := w.newClient(w.anyRunning())
	for _, s := range w.shape().spans {
		veteran.find(s)
	}
	w.churn(churnShare, churnTime)
	w.grow(splits, churnTime)
	var t tally
	cold = w.searchDuring(churnTime, searches, func(n int) {
		for _, s := range w.sample(n) {
			t.search(veteran, s)
		}
	})
	return cold, t.result()
}

// finishMoves runs until the model has nothing more to do. Ranges that have
// lost a majority for good would keep it waiting, so there is a limit.
func (w *world) finishMoves() {
	w.runUntil(healLimit, tickEvery, func() bool { return len(w.timers) == 0 })
}
