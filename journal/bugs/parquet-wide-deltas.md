# Parquet's library turned wide deltas into other values

**Found by** a model reviewing the design's assumptions. A model testing as a data team found the padded pages.

**How it showed.** Of 48 values in a 32-bit column that DuckDB 1.5.1 wrote with `PARQUET_VERSION V2`, 47 were saved wrong, with exit 0. And a sound file of INT96 from fastparquet was called damaged.

**Cause.** DuckDB writes deltas of 33 bits, which the format forbids, and parquet-go unpacks them unchecked. fastparquet pads each page, and the library wants a multiple of twelve bytes.

**Fix.** The import decodes those two kinds of chunk itself. Deltas are added up in 64 bits, whose low half is right whether or not the writer let them wrap. A page gives only as many values as its header says.

**Options.** Version 0.34.3 of the library has neither check. It lets no encoding be replaced, and its decoders of single pages cannot be called from outside. Refusing such pages would have taken most of the same code, for a file that DuckDB and Polars read.

**Tests.** `TestDeltasOf33BitsGiveTheirOwnValues` and `TestTimesInINT96`, on those writers' own files.
Once by hand, 31 files of 30,000 rows and eleven kinds of number, from DuckDB, pyarrow and Polars, gave every value exactly. They had both versions of pages, six codecs, nulls, checksums and dictionaries that overflow.

**Cost.** None was measured.
