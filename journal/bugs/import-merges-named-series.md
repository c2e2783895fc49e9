# `import` merged the series of a Home Assistant file

**Found by** a model testing imports.

**How it showed.** `entity_id` was left out as text, and all sensors became one channel, as their times never met.

**Cause.** Only some names of columns were known to say which series a row is of.

**Fix.** The names that loggers use for that, such as `entity_id`, `metric` and `field`, must not change within a series. A column of another name is still only noted.

**Test.** `TestSeriesThatATextColumnNamesAreNotMerged`.
