# Where the time goes in the ten-minute storm

```sh
./australis bench skywatch --scenario storm --retention 2m --seed 630417
```

One run at 341cd51f, at full size: 300 nodes, 400,000 tuples/s, 200 queries, and all 12 regions cut off from each other for 600 s. **All nodes shared one virtual machine** with 32 threads,
128 GiB and one disk, since no cluster of machines was available. So a node that waits for a core here would not wait on a machine of its own.

The record was exact. 64 of 1,762,347 rows were late, the worst after 3.5 s. The correction took 69.5 s, against a promise of 30.

## The correction

Times are from healing. The samples are 5 s apart, so each time but the last is an upper bound by that much.

| Phase | Unit | Limit, s | Half | 90% | Last | Tail |
|---|---|---|---|---|---|---|
| The backlog commits | 732,244 segments | 11 | 15 | 25 | 35 | 10 |
| Replicas become current | 46 nodes with replicas | 8 | 53 | 63 | 73 | 10 |
| **Subscriptions become stable** | 420 subscriptions | **11** | 40 | 65 | **69.5** | 4.5 |

The phases overlap, so the limit is the larger one, and the run took 6.3 times as long.

- **Committing** needs one more durable copy of 240 million rows of about 50 bytes. That is 12 GB, or 11 s at the 1.1 GB/s that the disk reached in its best 5 s. Its true maximum was not measured. Each region's gigabyte needs 0.8 s on its uplink.
- **Computing** needs the operators of one chain for 600 s of input. At [0.25 cores](../docs/performance.md#sizing) that is 150 core-seconds, or 8 s on the 19 threads that the healthy run leaves idle.

## What the nodes did, up to the 90%

Each figure is a mean number of threads over all nodes.

| Threads | Healthy | Split | Commit, 0 to 20 s | Replay, 20 to 63 s |
|---|---|---|---|---|
| Computing: all, in user mode | 8.3 | 7.1 | 20.2 | 20.9 |
| of that, event loops | 6.0 | 5.9 | 11.1 | 10.1 |
| of that, garbage collection | 0.2 | 0.1 | 1.1 | 1.5 |
| of that, workers and the rest | 2.1 | 1.1 | 8.0 | 9.3 |
| Sending and receiving: event loops in the kernel | 1.5 | 1.3 | 2.1 | 1.6 |
| Other kernel time, including file reads and writes | 1.4 | 0.7 | 2.5 | 2.1 |
| On disk: syncs in progress | | | 23 | 7.7 |
| On disk: event loops blocked by a full write queue | | | 0.15 | 0.01 |
| **Waiting for a core: event loops** | 1.9 | 0.4 | **52** | **36** |
| Idle share of the machine | | 64% | 4% | 4 to 14% |

The other event loops were idle. 254 nodes hold no replica, and work only as ingest members or on replay jobs.

The machine was busy, not waiting. Until the 90%, the nodes spent about 1,560 core-seconds, of which the healthy rate explains 710. The other 850 are 5.7 times the operators' own cost. The WAN carried 38 GB, three times the backlog.

## Single requests

| Request | Typical, ms | Slowest 1%, ms |
|---|---|---|
| A segment's acknowledgement, healthy | 42 | 70 |
| An alert, healthy | 285 | 460 |
| An alert in the split, over its region's input | 50 to 80 | 100 to 190 |
| An alert due in the 19 s around healing | 770 | 1,830 |

## Why the last were last

| Queries | All replicas current, s |
|---|---|
| `site_cluster` | 28 |
| `burst_session`, `counterpart` | 33, 38 |
| `rfi_veto`, `cone_coincidence`, `pair_coincidence` | 43 |
| `transient_alert`, of eight stages | 63 |
| `brightest`, `sky_hotspot` | 68 |
| `beam_health` | 73 |

No node was slower, and none had a fault. The last three kinds aggregate most rows of all regions, so they have the most work, and they share the cores with all others. The event loops of their six nodes
ran for 16 to 24% of the time and waited for a core for about 50%. The tail is short. What stands between this run and twice the limit is the CPU cost of each row of the backlog, in transfer and in replay.

The late rows were of `transient_alert`, due 4 to 5 s after healing, when the machine had just become saturated.

## Method

Every 5 s, a script read `stat` and `schedstat` in `/proc` for each node and its threads, and each node's [metrics](../docs/http.md#metrics) from 30 s before healing. A replica is current once its stable frontier is less than 3 s old.
The segments and subscriptions are from the benchmark's progress lines, and the disk's rate and the idle share from `vmstat`. The scripts ran on the same machine, which had no other build or test.
