# `purge` failed once a stranger had a replaced node's address

**Found by** a model testing the operator's tools.

**How it showed.** The cluster was healthy, and each `purge` ended with "access denied" from a node of another cluster.

**Cause.** `purge` had begun to [ask replaced nodes](purge-passes-a-failed-disk.md), and took their refusals as it does a member's.

**Fix.** A refusal of the credentials at a replaced node's address counts as no answer.

**Test.** `TestPurgePassesOverAStrangerAtAReplacedNodesAddress`.
