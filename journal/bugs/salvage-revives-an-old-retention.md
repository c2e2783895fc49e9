# A salvage of the first range brought back an old retention

**Found by** a model testing accepted losses. It was shown again with a real client and mock nodes.

**How it showed.** The first range lost its history but not its log. After `--accept-loss`, the period that was left stood, though the lost history may have lengthened it or turned it off.

**Cause.** A period was [doubted](missed-range-revives-an-old-retention.md) only after a fork. Any other mark was taken for an earlier release's, and a salvage is no fork.

**Fix.** It is doubted after every mark on the settings. An earlier release's marks [no longer cover them](released-marks-stop-collectors.md).

**Test.** `TestASalvageOfTheFirstRangeRevivesNoRetention`.
