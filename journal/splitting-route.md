# Splitting `route`

**The problem.** `caller/route` had grown from 5,800 lines to 14,400 in two releases. Finding ranges, scanning, answering queries, writing and gathering
all reached into each other's fields. A look-up for a write made a false `Query` in order to scan, `rounds` asked at 16 places whether it was a wave's, and `Router` held every part's state.

| package | lines | what parts it from the others |
|---|---|---|
| `route` | 2,430 | It knows nothing of queries or writes but which gate they pass. |
| `scan` | 1,790 | It reads for a `Sink` of four methods. An `Aside` is its own sink, for look-ups, proofs and watches. |
| `read` | 4,750 | A `Reader` has the guesses, deletions, copies and gates of queries. |
| `write` | 2,940 | A `Writer` has the identities and alarms. Rounds serve a wave as a `Proxy`, and gathering is a `Stage` before them. |
| `gather` | 3,030 | A `Sender` has the plans, spare tickets, crews and throttle. |

**How.** The seams were cut first, inside the one package, until no name pointed the wrong way. A program on `go/types` then moved the files, exported just
the names that another package used, qualified them, and rewrote the planted bugs' sites. Both steps were scripts, so they could be run again on newer commits. The program is not kept.

**Choices.**

- *Three objects for each caller, or one.* `caller.Caller` embeds the router, reader and writer, so some 60 calls stayed as they were. The price is that it shows all of the router's methods.
- *The sender's side of gathering in `write`, or in `gather`.* In `write` it would need no interface, but one protocol would lie in two packages. As a `Stage` it is allocated, so it is made only once a write is known to meet enough ranges.
- *`cursor` in `scan`, or in `read`.* It makes parts and teaches guesses, which are `read`'s. `scan` would have needed both.
- *`Proxy.Limit` takes its attempt by value.* Through an interface, a pointer would put every attempt on the heap.

**A piece** had 49 fields, 14 of them flags. Four of those are now one `state`: sending, checking, returning, refused or settled. Two are its `size`, and two its `outcome`.
The search for a leader is a `delivery`, which an `Erase` has in place of a whole piece. Six flags are left, each in the record that it belongs to.
Registering is no state, though that was the plan: a late answer can ask for a registration while a piece is being checked, or is on its way back.

**Words.** In `write`, a ticket is only a delete's, a turn only the right to write a meter, and a wave only a gatherer's. The field's usual words for gathering were not taken up,
since *batch*, *relay* and *token* each mean something else here, and the present ones are in the protocol and the metrics.

**The proof.** `meterlab sim compare` found the same traces for 16 seeds in each of its 16 modes, and for 8 after the change of `piece`. `BenchmarkPlacing` made 275, 1,380 and 8,530 allocations before the split,
and 276, 1,379 and 8,529 after. A query of a feeder's five minutes made 56 both times, and one of a meter's 90 days 141.

**What went wrong.** At first half of the traces differed, each by one byte. The trace printed a `Gap` whole, and `fmt` calls a `String` method only on exported fields. It now prints what a reader sees.

**Left.** `gather` still uses some 80 names of `write`, since a wave steps its rounds by itself. `read` is near 5,000 lines, of which 800 keep copies current and could go next.
