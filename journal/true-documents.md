# Claims that the records contradicted

A model that audited 0.6.0 named twelve claims that the project's own measurements contradict. Another, which listed the promises, found sixteen places where the documents disagree, and eight promises that a shorter manual had dropped.
The rule was to mend the product where it could be mended, and only otherwise the claim. A promise that is still missed stays a promise, and says that it is missed.

| claim | what became of it |
|---|---|
| `covered` 1 and `estimated` 0 is whole and measured. | The product was mended for false zeros and switched meters. A load that flaps can still count twice, so the sentence links that known issue. |
| Service is normal 2 s after an overload. | Still missed, at 2.5 to 11 s. The promise says so. |
| A lost zone stops nothing. | No range stops, but on 485 servers 2,886 of 10,159 batches were sent again. The promise now says both. |
| Overload never costs a leader. | A simulated test shows it, so it is a promise again. Leaders that were lost in floods are now a known issue. |
| A 503 comes within 3.5 s. | Two causes of later ones were mended. A new cluster's batches wait within their own time, which its page now says. |
| No promise depends on a clock. | True of the six. The page now names what does depend on one: retention, the end of a total, and last readings. |
| A burst only makes answers late. A cold start needs only a minute of retries. | The README and the known issues give the failures. |
| The README's p99, and its table of the peer | Measured again, with the peer's wins. |
| Repairs keep to `--repair-rate`. | They reach 0.4 to 0.6 of it. 0.6.0's changelog is corrected. |
| Owed calls fail only on starved nodes; slow syncs fail 1 write in 434; no loss is known. | The known issues have the calls outside any fault, the worst rate with slow syncs, and the losses. |
| No duplicates, yet a reading can come twice. | The promise defines a point. |
| A deleted point is never seen again. | The promise is for queries that begin later, and names the long answer. |
| SIGTERM fails no call. | The hand-over was mended. What is left on starved cores is a known issue. |
| Figures stay unless the changelog names a fix. | It names every change, and not all are fixes. The page says "change". |
| SQL gives PostgreSQL's answer. | The sentence links the differences. |
| Bytes go in ten minutes, or nine and two. | Eleven are now stated for a killed client. |
| Another keeper is asked in 200 ms. Two seats may be down. | The misses are known issues, which the table of service points to. It has a row for seats that lag. |
| A pull never leaves out a change. | The product was mended. |
| The brief's 3,000 machines | Not met. The README gives the largest run. |

Of the dropped promises, each had a test or a rule of the history checker, and is back: linearizable keys, leaders in an overload, writes by way of another seat, slow readers, writes that travel together, promise 3 after a failed query, refiled readings, and collectors.
[The page of checks](../docs/internals/checks.md) names their tests.

## A second list

A model that listed the promises of 1d8fd2f9 found eighteen such places. Most were those above, and two were bugs of restores, which are mended.
The others were claims: which ranges a pull or a delete needs, what a delete selects by, the order of last readings with ids per feeder, a gathered batch's longest wait, and what a sender's hanging up stops. Those pages now say what the program does.
