# Python takes a fixed offset named CET for the zone

**Found by** two models, one reviewing the design and one testing connectors.

**How it showed.** `tz=datetime.now().astimezone().tzinfo` is a fixed offset with a name such as CET. It was read as the zone of that name, with summer time. Also, `pandas.DataFrame(answer)` gave a row for each batch.

**Cause.** The package sent `str(tz)`. pandas takes any iterable for a list of rows.

**Fix.** A `datetime.timezone` is sent as its offset. An answer refuses to become an array, which pandas tries first, and names `to_pandas()`.

**Tests.** `test_a_fixed_offset_has_no_summer_time` and `test_pandas_makes_no_rows_of_batches`.
