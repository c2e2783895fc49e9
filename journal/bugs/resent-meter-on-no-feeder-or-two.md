# An increase by feeder gave a resent meter to no feeder, or to two

**Found by** a model testing readers.

**How it showed.** With unique ids, readings were sent again under another feeder during the query. Feeders that used 2,400 added up to 1,200 or 3,600, with `estimated` 0.

**Cause.** A meter's feeders are read at different moments. A feeder with no step at the sifting kept out of the shared sighting, and one that the listing had passed could still claim steps.

**Fix.** All of a unique id's selected feeders that have readings go by one sighting. A feeder that was passed over claims nothing, and one that may have been left steps is read even if the listing lacks it.

**Rejected.** A closing check alone would refuse every answer while readings are resent.

**What it costs.** A unique id with readings on two selected feeders near the window is always read as points.

**Tests.** `TestWithUniqueIDsReadingsThatAreSentUnderAnotherFeederMeanwhileCountOnce`.
