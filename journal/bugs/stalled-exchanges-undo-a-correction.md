# Exchanges lacked the guards of a write

**Found by** a model testing the connectors. The last two it found by reading.

| how it showed | cause | fix | test |
|---|---|---|---|
| A POST whose body stalled for 12 s undid a later correction: 26 kWh for 24, unmarked | Only bodies of readings were watched for stalls | The guard of every admin's change now receives the body, and answers 503 if it stalls or is cut. That covers buckets, backups and restores too. | `TestAnAdminsChangeWhoseBodyStallsIsRefused` |
| 50,000 exchanges of moved meters got 503 at every try | The whole request had 3.35 s | Each 4,096 have that long to be placed, and the write has it again. No part follows a late one. | `TestEachPartOfAChangeHasItsTimeUntilOneIsLate` |
| `101 ,kw ,` was declared for a series that does not exist | Only leading spaces were dropped | So are trailing ones, unless quoted | `TestSpacesAroundAnExchangesCellsAreDropped` |
| A file that was cut in its last number was taken | No check | The rule of `import`, but a lone row passes | `TestABadFileOfExchangesIsRefused` |

The first, third and fourth tests failed without their fixes. The second tests only the new time limits, so just the finder's script shows that bug.
It now gets 204 in 13 s. Beside a fault run on the same four cores, its final write still ran out of time.

**Cost.** A large request can be saved later than 3.35 s after it arrived, as a large write can. A whole file with no last line end is refused if its last cell is short.
