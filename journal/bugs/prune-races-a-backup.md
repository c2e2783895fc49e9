# A pruning beside a backup could leave none that restores

**Found by** models reading the code. Each was then shown with a store that stalls at the right call. A tester's random stops and kills of real commands had hit none.

| how it showed | cause | fix |
|---|---|---|
| A pruning stalled, a new backup finished, and the pruning then removed one of its files. | A task that ran twice leaves an index which the manifest does not name. The next backup could build on that, and the pruning did not spare its pieces. | Of the last finished backup, only the indexes in its manifest are built on. |
| A backup was pruned and killed as it stored its manifest, and was listed as finished without its files. | It looked for a pruning afterwards, to take the manifest back. | It first stores a notice, and then looks for its beginning. A pruning removes the beginning, and then refuses if it finds the notice. |
| The place held no backup at all. | A backup stalled after storing its manifest. `prune --keep 1` kept only that one, and removed its beginning. It took that for its end, and removed its manifest. | A manifest that is listed is never taken back. |
| `prune` refused a full place with no finished backup. | It always began by verifying one. | It removes what is unfinished. |
| A backup that was ended by a pruning said that it "cannot be reached from here", and that the next would go on from it. | A task cannot tell a pruning from a lost mount. | The command looks at the place, and names the cause. |

A killed backup's notice cannot be told from a stalled one's, so it keeps `prune` out until a later backup has finished, or the operator deletes it. `--keep` is not held up.

**Test.** `TestAStalledPruningTakesNothingFromALaterBackup`, `TestABackupThatIsPrunedAndKilledAsItFinishesRestores`, `TestABackupThatAPruningHasKeptIsNotTakenBack`, `TestAPlaceWithNoFinishedBackupIsPruned`,
`TestAFirstBackupThatAPruningEndsSaysSo`, `TestPruningNamesTheFileOfABackupThatMayYetFinish`.
