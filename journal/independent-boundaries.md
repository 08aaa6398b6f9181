# Members publish independent boundaries on a grid

**Problem.** A beam that reports by itself ends its segments at its own times. Each segment was one span for every reader, one group in
each set of spans, and one entry in each progress message. These sets were searched and copied per segment, and grew with the lag.
500 such streams at 10 segments per second reached a lag of 36 s.

**Decision.** While a partition has more than 16 distinct boundaries, its member cuts the live input at the heartbeat grid
(`BoundaryRounder`) and rounds progress down to it (`ProgressReader`). All streams then share a few spans per cell. The log, and every result, is unchanged.
The part of a segment after the last grid time waits for the next segment, or for three quarters of the delay.

## Measurements

One region of two nodes, 21 Sky Watch queries and a checksum query, on 5 cores of a machine at a load of 40 to 100. Each figure is one run.

| Change | Streams and period | Largest lag | Cores |
|---|---|---|---|
| Before | 850, 100 ms | 38.7 s | Saturated |
| The grid, and sets of streams that store only their range of words | 850, 100 ms | 0.9 s | 1.1 |
| | The same, 30 s after a pause of 5 s | 1.7 s | |
| | 3,000, 1 s | 37 s | Saturated |
| Tails that time out together end at about the square root of their number of times. Progress stays rounded until a stream is idle | 3,000, 1 s | 1.6 s | 1.6 |
| Indexes of held spans and of offers; progress lists at most three spans per group | 850, 100 ms, 30 s after a pause of 5 s | 1.0 s | 1.1 |

A local split of 30 s, with three regions and 50 independent streams per site, had no late row and was corrected in 13.4 s.
One of 90 s, with two regions of 720 streams, took 25.6 s against a bound of 15 s, with no late row and heaps of 1 GiB. An earlier build with heaps of 256 MiB had 3,528 late rows and took 42 s.

## Many sites

Each site sends one segment per 50 ms for its 50 streams, from the start of the nodes.

| Sites | Change | Result |
|---|---|---|
| 200 | | Overloaded by the cold start, and stable again within 30 s. Then a lag of 0.8 s, and 0.3 cores per loop |
| 600 | | The primary acknowledges 5% of the input. Timers and tasks take 30 to 50 ms per turn, and the network gets 10 |
| 600 | Leftover network events get as long as the rest of the last turn, and a paced task admits the backlog | It acknowledges 98%, but the queries stay behind ([N2100](bugs/N2100-unaligned-boundaries-hang-nodes.md)) |
| 600 | The same without the paced task, which failed `IngestCommitPathTest` | 90% for 50 s, and then 38%. The machine was busier, and each loop got 0.5 cores instead of 0.7 |

The lookups of stream names took 6 to 9% of a loop. With the cache in `StreamNames` they are below the profile's threshold of 2.5%.

## Not chosen

| Option | Reason |
|---|---|
| Publish each tail at its exact end | A stream whose period exceeds the delay times out on every segment, so nothing is shared. This was the collapse at 3,000 streams. |
| Round a tail up | It would claim a span that the source has not sent. |
| Steps with one boundary per stream | Every operator assumes one boundary per input. |
| The primary logs one entry per cell | It would remove the remaining cost, about 3 µs per segment in commit and in replay. It delays acknowledgements, and changes what a retry is compared with. |

## Remaining

- Backlog is committed and replayed per segment, so a correction takes longer than with aligned boundaries.
- Tails that time out together end at or after their last rows, but before their segments' ends. A timer in the remainder fires once the stream is idle and progress is exact.
- Of 94 seeds of `soak --independent-boundaries`, three missed the bound of the correction (56005, 58010 and 58022). All three drew steps of one or two rows. None had a wrong row.
