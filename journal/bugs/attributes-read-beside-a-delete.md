# Listings and pulls beside a delete gave replaced attributes

**Found by** a model that recorded clients' calls under faults, in 6 of 1,278 pulls, and one that followed up its leads.

**How it showed.** A slow listing, whose meters were deleted meanwhile, gave one a tariff that had been replaced three times. And a copy kept a value that was corrected before a pull began, if the meter was deleted during it.

**Cause.** A reply may end among one meter's entries, and the next was made after the delete. What was left of the meter passed for all of it. A pull dropped only the meters in which it found entries.

**Fix.** A meter that no one frame covers is read again, until one does or two reads agree. Listings, pulls, `--where` and `--by` share that code.
A pull asks a second time what has been removed, and drops the written meters of which it found nothing. It asks after every 65,536 meters, which bounds those that it must remember.

Pins were the other choice. They take three rounds to every keeper before each answer, and are lost in a rolling restart, while no answer needs two meters of the same moment.

**Cost.** One more small read for each frame that ends in a meter, and one more question in a pull that has changes. Such a pull fails if the range forgets which meters were deleted during it.

**Test.** `TestAListingBesideADeleteGivesNoReplacedAttribute` and `TestAPullOfAttributesKeepsNoValueThatWasReplacedBeforeIt`. Both failed without the fix.
