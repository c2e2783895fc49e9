# A second start forgot that the log was damaged

**Found by.** A model reviewing the code. A model trying leads showed it on real nodes.

**How it showed.** A node found its log damaged and was killed. At its next start it counted as a sound disk, and with two emptied ones the range gave a short answer that looked whole.

**Cause.** The log was cut durably while the seats' marks were only in memory. A file that was cut short while in use was forgotten likewise, as the next start took it for a torn tail.

**Fix.** An empty file notes the damage before the cut, and goes once the first unit, which has the marks, is synced.

**Test.** `TestDamageIsReportedUntilAUnitIsSynced`.
