# What a short series costs

## The problem

A feeder's last five minutes are 1,500 series of 30 points. Long blocks decode at 0.5 ns a point, so 30 points are worth 15 ns. The client spent about 470 ns a series.

`go test ./client -run '^$' -bench 'Query/feeder-5'` times it against nodes that answer from memory. In its profile, decoding was 47%, the pass
that checks a frame 18%, and most of the rest went on stepping through the frame a second time and on names.

## What was changed

| change | why |
|---|---|
| One masked AVX-512 loop unpacks, adds up and converts a quick column | The general path took working memory from a pool, parsed tiers, and made three passes. The old short path was scalar, and lost from 24 points up. |
| A frame's span is compared with its first and last series only | The check proves that series ascend. Each had cost four string comparisons, twice. |
| The next meter of a feeder changes only its number | The key was cut and three names were compared. Eight digits now become text in three multiplications. |
| A length of one byte has a path of its own | Nearly all keys and short blocks have one. |

| µs for 1,500 series, on a busy machine | before | after |
|---|---|---|
| Checksums and decoding alone, mean | 363 | 259 |
| The whole query over loopback, median | 1,037 | 608 |
| The same on three overloaded cores, three runs | 1,135 to 1,984 | 462 to 659 |

The first row has only the first change and the last. They were not otherwise timed apart.
Machines without AVX-512 miss the first.

## What is left

The profile is now flat. Of the client's time, decoding is two fifths, the check a quarter, and names a seventh. Each block still has its own header and checksum, and each is
a chain of dependent loads. The next step is a reply in columns, with one header and checksum for many series. The keeper could then no longer send stored bytes, so it was not built.

**The bytes are unchanged.** By arithmetic, about 18 of a series' 79 are its key, and a shared prefix would save 13 of those, at the same price. [Following](../docs/internals/architecture.md#following) saves far more where a feeder is busy.

**The keeper** was not changed. Under `daily` on a busy machine, all of its scanning was 15% of its CPU, and encoding loose points 2%. Switching and waking tasks was a third.
