# Errors that pass

**The problem.** Version 0.1.0 took ENOENT and EIO as the end of a file: it struck the file from the manifest, and deleted it. That is
sound only if errors strike one keeper at a time. Renaming the folder above five nodes, making one query and renaming it back lost the
history of 3 to 5 ranges in 20, though no byte had been harmed. `TestFolderMovedAndPutBackLosesNothing` does just that.

**The wrong guess** was that errors can be sorted into the file's fault and the process's. They cannot: a storage path that fails over
gives the same EIO as a dead sector. So the sorting now decides only whether to ask a peer, and never whether to delete.

| where an error deleted | now |
|---|---|
| A segment file that would not open, or a bad page | The layer is *doubted*. It makes a hole, stays in the manifest, and is tried again each second. |
| The same file, once a peer had filled the hole | Set aside. |
| Files that a lost or corrupt manifest did not list | Set aside, but for unfinished ones under a sound manifest. |
| Log files after a bad frame, and the rest of that frame's file | Set aside. |
| Files of another folder, put at the node's path | Every use of a path first checks that it names the locked folder. |

Files that are set aside go when the whole cluster has reported three copies of everything for 30 s.

## Options

- **Check the folder on ENOENT, and nothing more.** It mends the one case seen, and not EIO. It is done as well, since it spares a needless copy.
- **Open files relative to the locked folder.** A moved folder would go on working, unnoticed until a restart found an empty path.
- **Keep one list of holes, and close a hole when its file reads again.** Two files of one flush make the same hole, and the first to return would
  close it for both. So holes are derived from two lists, of missing writes and of doubted layers.
- **Delete when the node's own ranges are sound.** Only a leader knows that, and a node that has lost its manifest does not know which ranges it once kept.
  The price of asking the whole cluster is that a large one, always repairing something, keeps such files for long. A crash adds few:
  only those that it caught between their last sync and the manifest's.

## Found on the way

Each was real, and has a test that fails on 0.1.0's logic.

- EDQUOT, EMFILE, ENFILE and ENOMEM stopped the node as a failed disk. They are now retried, as ENOSPC was. A quota does not show in `statfs`,
  so such a node does not call itself full: its log stalls, and it loses its seats that way.
- Both copies of a small manifest edit lay in one sector. They are now padded apart, which costs 8 KiB an edit.
- Each start rewrote the whole manifest in place, so a torn write could spoil any of it. Now only the last edit is, a copy at a time.
- A deleted log file went on taking writes. Restarting on noticing that would have lost them, so it is copied from the open descriptor instead.
  A restart in the two seconds before that still counts as an old disk.
