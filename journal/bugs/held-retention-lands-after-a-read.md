# Held retention lands after a read

**Found by** a model testing held requests. Points were removed after the retention was read as off.

**Cause.** Nothing stored showed that a consent had been handed out.

**Fix.** The question leaves an open claim, which a read shuts out. An honest `yes` then gets 409 too.

**Test.** `TestReadingThePeriodCancelsAChangeThatAProxyHolds`.
