# Six misreads of folders, Parquet columns and files of attributes

**Found by** a model testing files, after Parquet and attributes had come to share the reader of CSV. The first two came with that change, the second only in part.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `#N/A` in `valid_from` replaced a meter's undated value | The readings' words for no value were used for times | Only an empty cell or `NULL` is no time | `TestAFailedLookupIsNotTakenForNoTime` |
| A `channel`, `feeder`, `time` or `multiplier` of an unreadable type was left out | Only a column that a flag named was refused | So is one whose name bears on the readings | `TestAnUnreadableColumnThatBearsOnTheReadingsIsRefused` |
| A second header in another order swapped attributes | Only an exact repeat was known for a header | A row of the header's names is refused, and so is an id such as `meter` | `TestASecondHeaderOfRecordsMustRepeatTheFirst` |
| A time of day beside zoned local midnights was dropped | Only Unix times were checked for a constant clock | Zoned times are too. Beside a column of type TIME, two clocks or fewer are asked about | `TestParquetWithTimestampsForDates` |
| pandas' dates beside a time of day were refused | The clock was put after `T00:00:00` | The midnight is cut first | The same |
| Folders such as `time=11:00` or `period=peak` replaced each other | Any name like a time's was left out unchecked | A clock above midnights is asked about, and a word is judged like any other folder's | `TestFoldersThatAreNamedLikeTimes` |

**Cost.** Some sound files are asked about, and need `--ignore-column`: a zoned snapshot with its local time in a TIME column, and rows all at midnight in a folder such as `hour=1`. A meter called `meter` needs `--ids-as-written`. Speed was not measured.

**Wrong guesses.** Refusing `NULL` broke databases' exports. Asking about a TIME column beside Unix times refused files that CSV takes. The existing tests caught both.

A folder's number, as in `period=2`, was [mended later](numbered-folders-replace-each-other.md).
