# Stamps

## The problem

A node guessed from its address and `--join` whether its folder was a copy, and [we had written](moves-and-copies.md#what-no-rule-closes) that no rule could do better.
On five processes, a drill on two copied folders at the live addresses made all three keepers delete their history. One restored folder beside two forgotten nodes gave 100 of 200 points as whole.
Meanwhile three honest movers that named only each other stayed out. The argument had assumed that a copy has the same disk. It has the same bytes, in other files.

## What to record

| option | verdict |
|---|---|
| Address, host or machine id | Changes in a move and in every new container, and not in a restore. |
| Device number, or the file system's id | The first changes between boots, and on XFS so does the second. Three false alarms stop a range. |
| A file's change time | Sees a restore over the same files, but also `chown -R`, which some container systems run at each mount. `rsync` skips an unchanged file anyway. |
| Inode and birth time of a file that never changes | Misses a restore over the same files, and hard links. |
| The inode alone | ext4 gives a deleted file's number to the next, so removing a folder and copying it back can match. Birth time and generation are added where the system has them. |
| The record in `identity.json` | Two files to change in one step, and it takes space on a full disk. |
| An empty file, named after its own origin and its folder's, and made anew every 5 s | Chosen. A restore brings back a name that is gone, so every tool has to create it. Hard links need a new folder. |

It costs four syncs of a folder each 5 s, off the loop and off the path of writes. A part that either side lacks is not compared, so a kernel or sandbox that hides birth times raises no alarm.
A copy by hard links shares the log with its original, and would write into it. So a node first gives such a file an inode of its own.

## What a copy may do

- **Each seat is cleared by itself,** and records in which copy. One flag for the node would have kept it a lost disk in all ranges while one was down.
- **Nothing is erased on noticing.** A damaged log drops what its seats vouch for at once. Done to a copy, that would have made `node moved` useless after one mistaken start.
- **`--old` is a third answer.** With only `moved` and `separate`, an operator whose last history is in a backup had to call it current, and got the short answer again.

## Wrong guesses

- "Peers clear it" seemed to be the whole rule. But a drill remembers the live addresses, and would be cleared in place of any node that is down, and then pass its deletes on.
  So a copy at a new address calls only its `--join`. The address says whom to call, and never what the folder is.
- An empty folder is no copy, so one that joined through a drill would have led it to the original. It now joins through no copy that is alone.
- With movers keeping their hints, one of 64 runs of a loss after a move missed its 20 s: the spares knocked at dead addresses. A mover with no uplink now asks whoever has just answered.
- We took a folder's inode number to be as lasting as a file's. `meterline up` came back after a remount, a new device number, a new owner and a bind mount, and on ext4 with no birth times.
  But an overlay of two file systems with `xino=off` gave `log/` the number 9 and then 11, and its nodes were refused as copies. On an overlay a folder now goes by its birth time.
- Renewing removed every other stamp, also one that a restore had just put into the running node's folder. It now leaves those for the next start.

## What went, and what it cost

Gone are astray and linked, the address of a separated folder's first start, the bar on a loss at new addresses, and the special way to name the root range after a move.
The branches stay, with the wait for the root range and the rule that a later history comes only from a known address. They are all that guards against a clone of a whole device.

Such a clone is worse off than before. At a new address it was kept out by `--join`, and now it is a move, since honest movers have the very same disks.
Run with clones in place of copies, twelve of the simulator's stories of drills fail, all at a point before the clone has a history of its own. The manual says to separate a clone first.
[Odometers](odometers.md) have since narrowed that.
