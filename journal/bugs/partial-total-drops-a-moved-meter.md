# A partial total left out a moved meter while the directory was down

**Found by** the independent history checker, once in a run of ten minutes.

**How it showed.** A partial total of six feeders counted 333 meters, where 334 had readings outside its gaps of points. It did name the directory's entries of eleven meters as gaps, so the answer was marked.

**Cause.** A total reads a meter that is on several of its feeders as a query by meter would. That read had only the client's guess and the directory to go by, though the census had just listed the meter's feeders.
The cause is inferred from the record's gaps, and repeats in a model. The record cannot say which of the eleven was left out.

**Fix.** The read starts from the feeders that the census found. Only an increase of some feeders still asks the directory, and names it as a gap.

**Test.** `TestAPartialTotalCountsAMovedMeterThoughTheDirectoryIsDown`.
