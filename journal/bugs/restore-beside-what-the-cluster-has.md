# Three ways in which a restore overlooked what the cluster had

**Found by** a model auditing the tests, and a model reading the operator's tools. Each was then shown on processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| With unique ids, a namesake was restored beside the exchange of a meter whose readings were deleted, and so took it over. | The look for namesakes saw exchanges only while they lay among the points. The test lost that case when they moved. | It reads them too, and refuses. | `TestADeletedNamesakeHoldsUpNoRestore` |
| The backup declared meters 1 to 4, and an admin 4 to 20. Meters 1 to 3 were left undeclared, with exit 0. | A declaration that could not be admitted was dropped. | The restore is refused before its claim, unless the admin's covers the whole span. | `TestARestoreDropsNoDeclarationThatAnAdminsCoversInPart` |
| A restore was interrupted after its last write, the retention was turned off, and the repeat reported expired points as restored. | A sealed restore writes nothing, and ranges forget their horizon with the retention. | The repeat looks for the earliest point that is left, and reports those before it as past the retention. | `TestARepeatedRestoreReportsWhatARetentionTookMeanwhile` |

**Cost.** The last is one query, or about 60 if points have gone.
