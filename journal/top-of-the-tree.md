# The top of the tree

In a tree, every search that starts with nothing passes the root. Caches hide this
until they are empty: when 10,000 clients start in an outage. The aim was that no
machine sees more than 1% of their searches, at 3,000 machines and 60,000 ranges.

## Three designs

All figures are simulated, on the same ranges and machines, with one seed. Each
client starts at a random machine and looks for a random range. Only the share of
searches is measured; no machine queues.

- **Plain tree.** A search starts at the root, or at a local seat if that is an
  ancestor of the key. It is the product's code with `--top 1`.
- **Copied top.** Every machine knows the 256 ranges with the largest subtrees.
- **Skip graph.** Base 2, both ways, greedy over the links of *all* of a machine's
  seats. It is a model with perfect links and no upkeep (`internal/lab/treesim/rivals.go`).

| 3,000 machines | busiest machine | hops, mean / p99 | routes a machine |
|---|---|---|---|
| plain tree | 19.84% | 6.5 / 8 | 1,017 |
| copied top | 0.71% | 3.7 / 5 | 1,244 |
| skip graph | 0.32% | 5.0 / 9 | 1,633 |

![Share of searches at the busiest machine](../docs/img/tree-busiest.svg)

The plain tree gives each of the root's five seats a fifth, at 1,000 machines as at
3,000. It is also fragile: under dead high ranges, 26 searches failed and one took
377 hops, where the copied top had no failure and at most 27.

The skip graph spreads load better than the copied top at every size, by about two
to one at 3,000. I expected it to need a dozen hops, but a machine's hundred seats
pool their links, which brings it to five. It still misses the limit of six at p99,
holds a third more routes, each of which must be kept current, and has no parents to
carry summaries. The copied top meets both aims, so it stays.

At 1,000 machines the copied top's busiest machine sees 1.15%, and more in smaller
clusters. At 100 no design can meet 1%, since 2.5 hops over 100 machines is 2.5% each.
The share is set by the largest gap in the top, over five seats, so it stops falling
once the top is full. A larger top would lower it.

## Which ranges are the top

The obvious rule is "all ranges of level L and up, with L as low as fits". I rejected
it by arithmetic: when a level outgrows the limit, the top shrinks sixteenfold at
once. With 256 places that happens near 65,000 ranges, and leaves about 16 entries.
The largest of 16 gaps is about a fifth of the keys, or 4% for each of its seats.

Ranking by subtree size has no such cliff, and spends places where searches go. A
range estimates its subtree from its children's levels, which costs no messages.

The first version left out all leaves. On twelve real processes, killing the five
founders then named the root as lost but not the range beside it, because no
survivor had a route to it. Leaves now get in while the top has under 16 entries.

## Getting it down

The top is tens of kilobytes, too much to send each beat. It is hashed into 64
buckets, and only buckets that differ travel, inside replies that are sent anyway.
At first a machine had to notice a difference and ask, which took two beats a hop.
Two seconds after fast growth on 200 machines, the busiest machine still saw 8.2% of
searches against the plain tree's 14.7%. An uplink now remembers what each machine
below it holds, so a change goes all the way down in one wave.

## What it does not solve

The first hop goes to a seed. Ten thousand clients given the same three addresses
put a third of their first hops on each, so give them many, or a name that rotates.
And a range that everyone wants is found through its own five seats.
