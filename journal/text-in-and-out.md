# Text in and out

A point costs about 3 ns to fetch, so in the text interfaces nearly all the cost is text. All figures are ns a point, from the
benchmarks beside the code, on a shared 32-core AMD EPYC whose load varied between 14 and 33.

## Line protocol

| reader | ns a point |
|---|---|
| InfluxData's decoder over a whole body, building nothing | 320 to 410 |
| the decoder on one line at a time, with channels | 1,400 to 1,500 |
| **our reader of plain lines, with channels** | 100 to 160; 185 with an escaped space |

The decoder alone uses most of a 500 ns budget. It also gives no line number for a line that is well formed but must be refused,
and an unclosed quote takes in the good lines after it. So we find the line ends ourselves and read plain lines directly. Every
other line, and so every syntax error, goes to the decoder, which is also the twin that the fast reader is fuzzed against. The first
fast reader took only short decimals in ASCII; that would have sent float noise and `Zähler` down the path that is ten times slower.

Of the 240 cases of InfluxData's corpus, 100 give the same points and 93 are refused as it expects. We refuse 47 more: 35 with a string
or an inexact integer, 10 with a time in 1970 that looks like another unit, one over the channel limit, and one with a control
character in a tag, which the corpus allows and the decoder does not.

The gateway reads the whole body before it saves anything. Streaming would take less memory, but `kw=1.2` is a valid line and is
also what is left of `kw=1.25 1767225600` when a connection breaks, and a 413 could no longer mean that nothing was saved.

Telegraf 1.37.2 wrote through both of its InfluxDB outputs while two of five nodes were killed and a third was paused for over ten
seconds. It met refused connections and 503s, and each output's 30,000 points arrived, with the right sum.

### Small batches

Twice the peer's points a CPU-second is missed for batches of 1,000, and the gateway cannot mend that. With 16 writers, `perf` on all five nodes
gave the parser 6% of the time, sorting, encoding and calling the leaders 11%, and net/http with the body 8%. The other three quarters
are [the replicated write](write-costs.md#what-stands-in-the-way). The Go client, which leaves the nodes none of the gateway's work, shows the limit:

| million points a CPU-second; two busy cores, seeds 11 to 13, in turn | |
|---|---|
| line protocol at 205de16 | 0.57, 0.55, 0.61 |
| the Go client, with the same 16 writers | 0.88, 0.69, 0.58 |
| the peer | 0.65, 0.72, 0.69 |
| the target | 1.30, 1.45, 1.38 |

So the parser was left alone for such lines. Merging a gateway's requests was not built: each has about three in flight, mostly for different leaders.

### What the clients really do

We read Telegraf's two outputs and InfluxData's Go and Python libraries, and found four things that we had assumed wrongly.

- **They write values that our plain reader did not know**: `true`, `5u`, and from Python `1e-05`. One such field sent the whole line to the
  decoder. With a boolean, a line of two fields took 800 ns, and now takes 66.
- **The Go library hides any error that says "partial write"**, both from its error channel and from its default log. A collector with no meter
  tag lost everything without a word. A body of which nothing was saved no longer uses the phrase, and version 2.14 reports it.
- Telegraf's version 1 output also drops a batch on "retention policy not found", whatever the status. That is now defused in a 503.
- **`Retry-After` replaces the libraries' own backoff**, and they give up after five retries, so our 1 s uses those up in under half a minute.

The obvious cure for the last was a wait that grows with the outage, up to 30 s (ea85571). We ran the Go library at its defaults, ten readings a second,
while three of five nodes were paused for 60 s. It lost **396 of 1,150 readings with the growing wait, and 23 with 1 s** (one run each). While it waits it
queues only ten batches, whereas a request that is held for 3.5 s holds up the program that feeds it. The header is 1 s again, and the manual says what each collector gives up.

## CSV and JSON

| writer | ns a point |
|---|---|
| encoding/csv, time.Format and strconv | 200 to 310 |
| ours, first version: two conversions for six decimals | CSV 35 to 46, JSON 50 |
| ours, with one conversion for three decimals | CSV 32 to 44, JSON 30 to 35 |

The names are formatted once a series and the date once an hour. A value that is an exact count of thousandths or millionths skips
strconv, which stays as the twin. A tenth of the generator's meters have float noise and take the slow path. The gain of the last
row is within the noise for CSV.

That left JSON at about twice the peer's speed. These were then run in turn on one busy machine, for JSON, as best / median of 48 runs, in ms
for a feeder's hour. Rows from different sittings are compared through the first.

| writer | first sitting | second | second, on registers (32 runs) |
|---|---|---|---|
| appending each part (6182583) | 12.1 / 20.5 | 10.4 / 16.7 | 9.9 / 17.4 |
| stores of a fixed size, and tables for three digits | 7.7 / 13.3 | 6.6 / 10.4 | 9.1 / 15.0 |
| the same in two passes (experiments/text-in-two-passes) | 7.9 / 12.9 | | |
| **fixed stores, and a table of the 4,096 values last seen** | | 4.6 / 7.1 | 11.4 / 16.6 |

We guessed that each row's stores were waiting for its division, and that converting 32 values ahead would free them. It changed nothing, so the
count of instructions seems to be the limit. The table of values removes them, and also spares float noise its trip through strconv. Registers never repeat, so they lose
what the fixed stores had gained.

Two more tries at the rows gained nothing. In ns a point, best of nine: short decimals inline, ahead of the table, gave 10.3 against 11.8 for power, but 10.3 against 8.6
for voltage. A leaf loop that spills no registers (experiments/text-in-two-passes/leaf-loop.patch, fit only for timing) gave 12.8 against 12.7. Quoting plain names
without encoding/json did pay: 11.0 against 12.4 for a feeder's hour, and 13.7 against 22.8 for its last five minutes.

### Packets

With the kernel in the profile, half of a node's time for JSON was in `write`, and under a fifth of that was copying or clearing memory. Most of the rest is paid by the packet: waking the
reader, and the pacing timer. net/http sent the first 4 KB of each 256 KiB piece apart, and TLS made a system call for each 16 KB. One cluster switched
between these ways five times a second. Each figure is the median of 21 turns on two busy cores, so compare only within a column.

| queries a second, for a feeder's hour of 90 MB | first sitting | second | third | TLS |
|---|---|---|---|---|
| pieces of 256 KiB, as they were | 58.5 | 36.7 | 35.5 | 16.0 |
| of 1 MiB | 66.5 | 45.8 | 45.1 | |
| of 2 MiB, which outgrows a core's cache | 54.6 | | | |
| 255 KiB, copied into one write | 60.2 | | | |
| 256 KiB in one vectored write, which ends in a tiny fifth packet | | 36.7 | | |
| 254 or 255 KiB in one write | | 40.5 | 43.4 | 18.7 |
| **508 or 510 KiB in one write** | | 46.8 | 47.9 | 19.2 |

Pieces of 1 MiB need no code, but do not spare TLS its calls, and quadruple what a slow reader must take within its time limit. Ours double it. `TCP_CORK` and
`TCP_NOTSENT_LOWAT` were within the noise. Cubic in place of this machine's BBR gained 20% with small pieces and 1% with large, and is the operator's choice anyway.
Holding back TLS's records made closing wait 5 s for each stalled reader, until the server learnt to close the socket first.

### Beside the peer

CSV meets the target of three times the peer's speed. JSON meets it for a meter, and **misses it for a feeder**. These are ratios of queries a second, from `meterlab formats` unless a row says otherwise.

| JSON | meter, 90 days | feeder, an hour |
|---|---|---|
| 6182583, eight quiet cores | 2.8, 2.4, 3.5 | 2.3, 1.9, 1.6 |
| fixed stores, in turn with those | 3.6, 3.1, 4.1 | 2.7, 2.4, 2.0 |
| with the table of values, four shared cores, seeds 2 to 4 | 2.4, 2.3, 2.5 | 2.2, 2.0, 2.2 |
| the same, in server CPU | 3.1, 3.0, 3.3 | 2.6, 2.6, 2.6 |
| the same, parsed and checked on those cores (`meterlab bench`) | 1.6, 1.9, 1.5 | 1.6, 2.2, 1.7 |
| 52afcc0, eight quiet cores, seeds 11 to 13, means of two rounds | 3.5, 4.0, 4.2 | 2.9, 2.9, 2.4 |
| a piece in one write (205de16), in turn with those | 4.1, 4.2, 4.1 | 2.9, 3.1, 2.8 |

The peer itself varied by 40% on the quiet machine, and was at its best in the later runs. Between the last two rows our own rate rose by 20 to 25% on seeds 11 and 12;
the host disturbed seed 13, where both stores fell.

What stands in the way is size. Our JSON has an object a point, about 100 bytes, and the peer's two arrays a series, about 20. Before the larger pieces, writing to the socket
was half of the nodes' time and formatting a third, and a reader on the same cores pays for the bytes again. Arrays would close the gap, but would break
every reader of the documented form, and Arrow already serves those who want speed. In CSV both stores send the same bytes, and we are 9 to 24 times as fast.

The benchmark's own parser hid all this at first: it took three of four cores, and the ratio read 0.9 to 1.2. It now reads a date once an hour.

## Import

encoding/csv stayed, since it gets quoting right. With it the long form cost 370 to 660 ns a point before anything was saved, and
a real import ran at 1.5 to 1.7 million points a second. Splitting cells on a second goroutine and remembering the last date made that
2.3 to 2.7 million, but only 2.0 on four cores shared with the five nodes. A block with no quotation mark is now split directly, as one string,
and is fuzzed against encoding/csv. Parsing the long form went from 371 to 221 ns a point (medians of four), and that import to 3.7 million. Only one write is in flight, so that with `--last-wins` a correction further down a file always does.

We ran 180 automatically made variants of four sample files (other separators, titles, locales, encodings). None was silently misread.
They showed that one bad cell in a Unix column got the misleading message that two time columns disagree. Reading the code then
showed a real silent loss: dropping a text column such as `phase` made rows replace one another. That is now an error. A second round of 163
variants found one silent change: a spreadsheet had turned meter `8800` into `8,800`. Ids are text, so it is saved as written, with a note.

A file in local time that has the repeated hour only once does not say which pass it means. Guessing the first would misplace up to an
hour of readings without a trace, so those points are held back until the file steps back, and are an error if it never does.
