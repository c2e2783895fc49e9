# Another cluster's points were served as this one's

**Found by.** The project, by argument.

**How it showed.** A `points/` of another cluster, put into a sound folder, opened without complaint.

**Cause.** Every cluster has the same first ranges, and only `identity.json` named the cluster. `log/` was checked only for the node's name.

**Fix.** An empty file in each of the two folders names the cluster, and `node separate` renames it. A key in the manifest would not have covered the log. A folder with no such file is from an earlier release, and cannot be told from this node's own, so it is accepted.

**Test.** `TestPointsOfAnotherClusterAreRefused`.
