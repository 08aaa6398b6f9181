# The highest rate of one machine

## Problem

The goal is the 200 Sky Watch queries at 4 million tuples/s within the bound, through sockets, with replication and fsync. **It is
missed: the highest verified rate is 1.2 million.** That is not the cluster's limit, which these runs did not reach.

## Runs

```sh
./australis bench skywatch --scenario healthy --rate 1200000 --nodes-per-region 1 --heap 2560m \
    --ramp 45s --warmup 20s --fault-duration 5s --recovery-timeout 8s --seed 8317
```

Twelve nodes get the optimizing compiler, and the ramp gives it time. The full rate lasts only about 29 s. The machine was an otherwise
idle 32-thread AMD EPYC VM. Each row is one run, with a timeout of 175 s. The event loop is that of r03-n01, which ran Flight Recorder
and may not be the busiest.

| Commit | Tuples/s | Cores | CPU per tuple | Event loop | p99 | Worst latency | Gate and promises |
|---|---|---|---|---|---|---|---|
| e832729, the baseline | 800,000 | 4.28 | 5.4 µs | 26% | 379 ms | 614 ms | passed |
| | 1,000,000 | 5.4-5.5 | 5.5 µs | 38% | | | not verified |
| fdce2ef | 1,000,000 | 4.95 | 5.0 µs | 31% | 401 ms | 645 ms | passed |
| | 1,200,000 | 6.16 | 5.1 µs | 43% | 437 ms | 683 ms | passed |
| | 1,400,000 | 6.2-6.4 | 4.5 µs | 37% | | | not verified |

The timeout ended two runs during verification, which takes longer than the load. Their cores are from the last two progress lines
that were kept, and every subscription was stable in all five. Runs vary by more than the 10% between the commits, so no gain is shown.

## Profile

Percent of r03-n01's Java samples over 15 s, by the innermost Australis frame. There are only 167 to 256 samples each, and none in
system calls.

| Package | Baseline, 1.0 M | 1.0 M | 1.2 M | 1.4 M |
|---|---|---|---|---|
| `engine.aggregate`: exact sums, maxima | 20 | 18 | 19 | 21 |
| `engine.state`: key lookups | 14 | 23 | 15 | 19 |
| `core.batch` | 16 | 15 | 21 | 13 |
| `engine.expression`: filters | 9 | 7 | 9 | 9 |
| `protocol.feed`, `protocol.exchange` | 9 | 12 | 11 | 10 |
| `runtime` | 6 | 5 | 7 | 5 |

No method exceeds 8%. The loop takes 80% of its process's CPU.

## Roofline for 4 million

These are proportional extrapolations, which overstate the fixed cost per boundary.

| Resource | Needs | Has |
|---|---|---|
| Operators alone: 1.8 µs per tuple in one thread ([measured](cold-start-and-overload.md)) | 7 cores per replica | 32 threads |
| All nodes | 18 to 21 cores | 32 threads |
| WAN emulator and harness | 5 to 7 cores | the same threads |
| One ingest member's event loop | 1.1 to 1.4 cores | **1** |
| Disk | 400 MB/s | not measured |

The loop is the first limit, near 3 million, because a region's ingest member runs all its scans there. Latency will fail before that.

## Tried and not tried

The tuning so far is in [operator-tuning](operator-tuning.md), [scans-on-demand](scans-on-demand.md) and
[cold-start-and-overload](cold-start-and-overload.md). Nothing was changed for these runs. Not tried: rates above 1.4 million, dividing a
region's scans among several loops, and aggregating once for queries that differ only in a threshold.
