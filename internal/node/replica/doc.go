// Package replica runs one machine's seats: for each range it sits in, a Raft
// node, the range's replicated state and, for a keeper, the feed of committed
// points into the store.
//
// A Host is a deterministic state machine. Its caller supplies time and
// messages, calls Flush after each batch of inputs, sends what Drain returns,
// syncs the shared log when NeedsSync says so, and reports that with Synced.
// Votes and acknowledgements leave only after the sync that they depend on.
//
// The rules that the promises rest on each have a file:
//
//	recovery.go  every start may be an old disk, so no seat runs until it is cleared
//	survey.go    clearing a seat when its range has no leader
//	farewell.go  clearing a seat that stopped cleanly, on the word of its peers
//	shutdown.go  the same when its peers stopped too
//	ranks.go     shutting out a frozen process whose seat another has taken
//	forget.go    an operator's word that a seat is gone
//	loss.go      accepting a loss, which marks the keys that it may have struck
//	fence.go     shutting out a forgotten seat that is running after all
//	read.go      reads, which package readcheck lets go
//	census.go    committing a dead leader's last entry, so that reads need no election
//	floor.go     how far the log may be trimmed
//	feed.go      committed entries into the store, and when a keeper is whole
//	news.go      learning of descriptors: new seats, lost seats, tombstones
//	erase.go     deletes, and a store that has missed one
//	retention.go moving the horizon, when package expiry says so
//	purge.go     taking deleted points out of the log's files
//	departed.go  listing a node that has left, until its disk is clean
//	salvage.go   choosing the store that a range goes on with, if none is whole
//	glean.go     filling that store from all that are left
//	orphans.go   when files that no seat feeds may be deleted
//
// Parts with state of their own are packages: pacing, expiry, deletes, ordering and readcheck.
package replica
