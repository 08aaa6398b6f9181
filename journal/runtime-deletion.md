# Deleting the old runtime: labels, status and polls

## Problem

Two runtimes ran side by side, and the older one needed lineages, weights, revisions and a ranking of replicas in the code that both shared. The previous
replacement had stopped before its deleting steps, so this time the deletion was written first, on a branch, while the lanes across stages were built.

## Labels

`AbsenceLabeler.createLabel` was the most frequent frame of stalled event loops in a real storm. A label had a map from each of up to 300 sites to its spans, and
every comparison, compression and merge passed over that map.

| Option | Result |
|---|---|
| Cache the map per region | Not built. The comparisons would stay per site, and streams of one site would stay indistinguishable (K12). |
| Send the lane's runs, one bit set per change | Not built: up to 128 sets of 375 bytes for 3,000 streams. |
| One element per maximal span, with the ranges of the streams that share it | Built. The names for users are per region, and shared if a whole region is absent. |

Afterwards labelling took 0.075 cores on 36 nodes, averaged over a run with a 30 s storm that took about 8.

The first version compared only spans, fragments and membership versions. Two random seeds then replaced a version by one that lacked *unknown* streams: a lane keeps
that absence for a lookback after it has adopted the new version. Unknown streams are now compared by name too.

## Status

The old subscriber had seven timeouts and read the wall clock. The new one has the replicas' reports and `max_delay`.

| Attempt | Failure | Change |
|---|---|---|
| One flag for "behind" | A replica whose input had just stopped still counted as correcting, which postponed `stalled`. | Only an overload postpones it. |
| Any output without an origin is a sign of life | The warm-up of a requested lane postponed `stalled` by over a second. | Only stable output, or output with an origin, is. |
| Show a reported backlog at once | A query was `correcting` for a moment before its start. | It must last for the timeout. |
| Only the last stage's overload postpones `stalled` | 12 of 18 overload cases were `stalled` while an earlier stage was busy. | Next row |
| Trust a responsive replica that reports no stall | The four overload cases that were run had no false stall, but four fault seeds reported a real one up to 0.9 s late: reports take time at each hop. | While output is late, `Status` carries the origin of the chain's newest input. All eight then have the right state, and the overload flag is gone. |

## Polls and empty segments

`FragmentHost.poll` took 0.41 cores in that run. A replica's run is now polled every 50 ms only while its stable output is older than half its deadline. Everything else
runs every 250 ms. This is the idea of the deleted `PollPacer` with one condition.

Subscribers got about 10,000 messages a second in a healthy cluster, most of them without rows. The last stage now joins those for up to 500 ms, or a sixth of `max_delay`.
Rows never wait. The price is that a quiet query's frontier is that much older. Later stages get every boundary at once, since their rows depend on it.

## What was not reached

The goal was 14,000 lines in the two dataflow modules, from 26,800. They had 25,000 just after the deletion, and 26,700 at the end, because the lanes across stages (2,400), replay jobs (2,500) and
the growth of the heads were added at the same time. The input protocol alone has 5,700 lines, and replicas with their logs, checkpoints and repair 6,600.

`head.StreamSets` and `input.wire.BitSets` still overlap. Merging them was tried and reverted: the first may return an argument, and three callers of the second modify its results.
