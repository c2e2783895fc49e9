# What the code assumes, and how newer formats are refused

Before the formats were frozen, the code was read against the documents and source of what it stands on. The fault runs and the
simulator cannot do that: their disk and their faults are built from the same beliefs as the code.

## The Raft library

Read against `go.etcd.io/raft/v3` 3.7.0. Nothing was found wrong. These are the points to read again when it is upgraded.

| what `internal/node/replica` relies on | where it stands |
|---|---|
| With asynchronous writes, `Ready.Entries`, `HardState` and `MustSync` still describe the append message. | True in `rawnode.go`, but `doc.go` says not to consult them. This is the likeliest to change. |
| Votes and acknowledgements, the leader's own too, come only as that message's responses. | `rawnode.go`, `newStorageAppendMsg` |
| No entry is applied before the local log has it. | `applyUnstableEntries` |
| The apply message is the last of a `Ready`, so a seat that restarts Raft there drops nothing else. | The order in `readyWithoutAccept`; not documented |
| A change of voters that the range rejects must not reach `ApplyConfChange`. | Documented on it |
| A change that Raft declines becomes an empty entry, with no error. | `stepLeader`; not in the method's comment |
| A heartbeat commits without checking the log, and panics past its end. | `handleHeartbeat`. So a seat that has lost entries must not run until it has them again. |
| Seat ids avoid zero and the two highest numbers. | They are odd, and below 2^63. |

A second reading found three places that seemed to break the library's terms. Each was counted, with prints put into the code, over the simulator's 150 plain seeds and its stories of handing over the lead. None is a fault.

| what seemed wrong | what happened | why it holds |
|---|---|---|
| `Storage.Entries` may give none while it waits for the disk, and the scan before a campaign panics on none. | It gave none 14,526 times, always to a leader. 25 of 4,514 campaigns had entries to scan, and in all Raft's applied index was the seat's. | Only applied entries are fetched late, and the scan begins after them. So `advance` must answer each apply message in the step that applies it. |
| Raft drops a proposal during a transfer, which would answer a write with `Overloaded`. | In 1,288 transfers, queued writes were held back 503 times, and none was dropped. | `commitToProposeOn` gives no entry while there is a transferee. The reading had missed that. |
| An append message's responses go out though a changed commit index is not synced. | 178,740 times, and 983 seats opened with entries past their commit index. The checker found nothing. | `MustSync` says that it need not be. A commit index that falls behind two changes of voters would be unsafe, but the second change comes with the first one's commit, and `persist` puts both in one unit of the log. That part is argued, not provoked. |

## The file system

Read against the Linux pages for `fsync`, `flock` and `statfs`. New names are synced through their folder, a failed sync is followed by
writing the bytes again, and faults in a mapping are caught where it is read or sent. Three things were wrong.

**A deleted file still syncs.** With one node's folder removed under it, the node counted no failure in 90 s. Its open log would take
writes and syncs until its next file was due, so it stood for one of three durable copies while holding none, and no repair began.

| option | verdict |
|---|---|
| Fail any sync of a file that has no name | Not built. It is exact, but if someone deletes the logs of every node, it turns a loss that the open files might outlive into a certain one. |
| Look for `identity.json` once a second | Chosen. It costs nothing on the write path, and the second's delay is that of a machine destroyed a second later. |

A single file deleted from `log/` under a running node is therefore still not noticed until the next start. To make that less likely,
those files now end in `.wal`. They ended in `.log`, like the text logs that `meterline up` keeps beside them.

**The lock is on the folder and the files are opened by path.** After a disk error a node could have reopened a new folder at the same
path, which it had not locked. It now refuses.

**`f_blocks` counts in `f_frsize`, not `f_bsize`.** They are equal on the ext4 and tmpfs used here, so this has no test.

Still assumed: that overwriting bytes needs no free space, which a copy-on-write file system does not grant, and that a torn write harms
no bytes outside its range.

## InfluxDB's Go client

Read against `internal/write/service.go` of 2.14.0. It retries statuses from 429 up, and drops a batch on four phrases whatever the
status; `httpapi` keeps all four out of a 503. One thing was read and not tried: a queued batch that then gets a 400 with none of
those phrases stays at the head of the queue until it expires or is pushed out, and delays the batches behind it.

## Refusing a newer format

Each package refused a newer version and had a test that its own file was left alone. A test from the user's side gave `meterline node` a
folder with one newer thing in it, along with a crash's usual debris. In all nine cases the folder changed, and in three the node started.

| newer | before |
|---|---|
| `identity.json`, the log | Refused, the first as a JSON error, and the ballast was deleted. |
| The manifest, a segment file | Refused after the log had been cut and rewritten. |
| A seat's record, a snapshot | Refused after stray segment files had been deleted too. |
| The hints | A warning. They would have been overwritten. |
| An entry not known to be committed; a batch in an entry | The node started. A follower never looked at a batch's version. |

| option | verdict |
|---|---|
| One version for the folder, in `identity.json` | It is there, but holds only if every later release remembers to raise it first. |
| Open once on a disk that drops writes, then for real | It would read the whole log twice at every start. |
| Split each opening into `Read` and `Settle` | Chosen. The node is built on what was read, and only then is anything cut, synced or deleted. |

## Points read

`status` showed 745,000 points read a second where clients got under 1,000, since keepers send whole blocks and counted them whole. They
now count the selected times, taking a block's points to be evenly spaced. That takes 13 ns for a block that sticks out, and seemed to
add a fifth to the store's scan of a feeder's unaligned hour (medians of five, 368 against 303 µs). With one such block in 13 measured,
the best of 36 runs was 338 µs against 342 without any counting. The machine was shared, and single runs ranged up to twice that.
