# A correction with no feeder was lost while the directory was rebuilt

**Found by** a model testing the core.

**How it showed.** After an accepted loss in the directory, 40 of 40 corrections got 204 and never showed.

**Cause.** The look-up passed over the mark of loss, found no feeder, and saved a new reading on the empty one, where it counted as replaced.

**Fix.** Where the directory may have lost a meter's entries, its feeders are found by listing the points, as for a delete. Refusing would have kept lost data from being sent again.

**Test.** `TestACorrectionFindsItsFeederThoughTheDirectoryHasLostIt`.
