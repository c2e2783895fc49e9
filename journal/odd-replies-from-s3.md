# Odd replies from S3

A proxy answered one listing with 200 and an HTML page. An empty cluster then took another's place for empty, and its `--keep 1` removed all the backups there, with exit 0.
Four seconds of `SlowDown` failed a backup, files in cold storage failed every later one, and a 507 left a notice that blocked `prune`. All were shown against a mock, and not a real store.

## What the library does

Read in the source of minio-go 7.4.1.

| call | what it does | so |
|---|---|---|
| Listing | Any XML is a page with no names. The iterator hides the bucket's name, and follows tokens in a circle. | `listing.go` turns the pages itself. The call for one page takes no context, so a transport adds it. |
| PUT | Any 200 is success. | A listing must show the object, with its size. |
| GET | Any 200 or 206 with a date is the object. Any bare 404 is `NoSuchKey`. | The caller passes its check down. Bytes that fail it are the object's only if a listing has that size, twice. |
| DELETE | A 200 with a page is success, and an empty 200 a failure. | A listing must lack the object. |
| Retries | Up to a count, and never for a body that is cut. With `MaxRetries: 1` it still sleeps up to 200 ms after a failure. | They are off. `retry.go` repeats everything, until a time. |

## Absence

Checking the bucket's name stops a page, but not a true listing that lacks a name.

| option | verdict |
|---|---|
| Argue for each of the archive's listings whether a missing name does harm | Rejected: each later use would need the argument again. |
| List until two agree | It need not end while a node writes to the folder. |
| **Take what either of two listings shows** | Chosen. A listing in pages was no snapshot before, so no caller needs more. |

A store whose disks are away seems empty for longer than two requests. So a backup must see its own beginning, and is admitted again by that listing.
A pruning must see the newest backup's manifest, folder and indexes in the listings that it acts on, asks by name for each backup that the newest follows, and reads each manifest before it removes that.

Not covered: a name that two listings in a row leave out while they show the others, and a folder that no kept backup uses and that seems empty twice. The second leaves its files until the next pruning.

## Who repeats what

The bucket repeats a request, and the crew moves a task to another machine. A node's requests get 10 s and not the whole `--timeout`, or one node that is cut off from S3 would hold a part for two minutes at a time.
With no repeats on the nodes, a task of a thousand requests would never finish under throttling. Neither other choice was built.

## The test, and wrong guesses

`TestNoOddReplyFromS3SpoilsABackup` spoils each request of a backup, a stranger's backup, a pruning and a restore in turn: once, and for a while or for good. A seed picks the oddities, and `-every-oddity` takes all.
Its first runs found three faults in the first design, and an older one.

- An `ETag` equal to the MD5 was taken as proof of a PUT. Another, empty store gives that too.
- Repeating only the page that failed never got past one bad token. The listing now begins again, and only a new name counts as headway.
- A DELETE and its confirmation can both go to a store that seems empty. A pruning now lists each folder again, with its witness.
- If the newest backup's index seemed damaged at its second reading, a pruning spared an unfinished attempt's files and said nothing. It now fails.
