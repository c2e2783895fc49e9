# Unique ids passed over a leading NaN

**Found by** a model testing the commands as a user.

**How it showed.** A moved meter's first reading on its new feeder was NaN, and its last on the old one had a value at that time. `declare ids unique` succeeded, and the meter's queries then failed.

**Cause.** The look for two values took each series' start from the digest that increases use, which passes over values that are not finite. So the two series seemed not to overlap.

**Fix.** It also probes the times before that start, for all but the earliest of a meter's series. To have keepers count such values would save that pass, but those of version 6 cannot.

**Test.** `TestUniqueIDsAreRefusedIfTheSecondValueIsNotFinite` fails without the fix.
