# A late write brought expired points back

**Found by** a model testing scattered writes, on real processes.

**How it showed.** A scattered write was acknowledged while one of its offers was held up. The retention removed its readings, another meter was deleted, and the retention was lengthened. The offer then arrived, and the readings were there again.

**Cause.** A longer retention counts its last step as a delete, by raising the index of the range's last one. After a later delete that index does not change, and only a change closed the range to adds.
The leader remembered just that delete's meters, and let all others pass. It spared direct writes by the same memory, so a late copy of one did the same.

**Fix.** A longer retention always closes the range, to all meters. A direct write is never spared a delete if it has also missed a step of the retention.

| option for direct writes | why not |
|---|---|
| Make the longer retention itself the last delete | Purges and copies go by that index too, and version 6 must replay as it did. |
| Have the leader forget its deletes when it applies that entry | A write that it had spared could already be proposed behind it. |

**Cost.** A write that has missed both a step and a delete is sent once more.

**Tests.** `TestALateAddBringsNoExpiredPointBack` and `TestALateWriteBringsNoExpiredPointBack`, each with a planted bug.
