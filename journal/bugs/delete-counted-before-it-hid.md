# A store counted a delete before it hid the points

**Found by.** A model testing storage, by reading.

**How it showed.** Not seen on real nodes. For some microseconds a copy to another keeper could have taken deleted points.

**Cause.** `Store.Delete` raised the store's index, and only then published the view with the deletion.

**Fix.** Every checkpoint now publishes its view first.

**Test.** `TestADeleteIsNotCountedBeforeItHidesItsPoints`.
