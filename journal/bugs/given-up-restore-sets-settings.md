# A restore that was given up still set the retention

**Found by** a model reading the fix of the restore's writes.

**How it showed.** The command stood still after its seal. It was given up, and old readings were acknowledged. It resumed, set the backup's retention, and they were removed.
It could also replace a setting that an admin made between its look and its write.

**Cause.** Its settings were ordinary changes, and nothing could make a change's last write fail.

**Fix.** The range remembers the greatest claim of each setting, and refuses a value below it. The restore claims, checks that it still has its marks, and then adds the value.
`loss resent` lifts the marks and then shuts out any open claim. So either the check fails, or the value lands before `loss resent` returns, or it is refused. The claim also fails if an admin has changed the setting since the look.
Marking the settings as the points are marked was rejected, since their marks mean a loss. A range is no longer split among the settings, as one log must hold a claim and its value.

**Test.** `TestARestoreThatIsGivenUpSetsNoSetting`, `TestASettingsValueIsRefusedOnceALaterVersionIsClaimed`.
