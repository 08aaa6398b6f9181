# Injecting a stalled disk, a CPU limit and a hot key

## Problem

The runtime must recover from overloads, and the benchmark had no scenario for one. The faults must come from outside the nodes, and
need no privileges.

## Options

| Fault | Option | Result |
|---|---|---|
| Disk | `fsfreeze`, or a delaying block device | Needs root, and a file system of its own. Not tried. |
| Disk | A preloaded library that blocks libc calls below the nodes' data directory | Chosen. It also blocks reads, opens and renames, unlike a stall of `fsync` alone. It does not block memory-mapped access, class loading or the logs. |
| CPU | A cgroup quota | Needs a delegated cgroup. Not tried. |
| CPU | Affinity alone | Cannot give less than one core. |
| CPU | Affinity, and SIGSTOP for the remaining fraction of each 100 ms | Chosen. With a limit of 0.30 cores, the nodes used 0.32. |
| Hot key | Part of the traffic, which is a function of the seed and the tick | Chosen. The reference and the oracle get it without further code. |

The correction bound of `hot-key` prices the added rows at the healthy cost per row. Their measured cost would let a slow engine raise
its own bound.

## First runs

`--regions 3 --nodes-per-region 2 --rate 20000 --warmup 20 --seed 33 --queries '_0[0-3]'`, once each, on 8 shared cores. All passed the gate.

| Scenario | Late rows | Correction, s | Bound, s |
|---|---|---|---|
| `disk-stall` | 82,972 of 174,153. The nodes used no CPU and sent nothing: their event loops make file calls. | 5.7 | 15 |
| `cpu-throttle` | 79,807 of 184,787, all due during the overload | 8.5 | 10 |
| `hot-key`, at 3,000 tuples/s | 0 | 0.4 | 5 |

## Inexact rows in an overload

A later `cpu-throttle` run failed on inexact tentative rows, and the gate then excused them during an overload. A [review](review-of-checks.md) found that this
passed any value, so the exemption was removed and `cpu-throttle` failed. With the options above at b32f381, seeds 33 and 37 had 2,744 and 3,430 inexact rows, 98% of
them in `beam_health`, all due in 5 s near the end of the throttle. They may be true results over part of the input, which promise 5 allows.

Two questions had been mixed. An inexact row says that the *exact* row was late, which an overload may cause. Whether the row that came
instead is *true* is a question about every tentative row, in every scenario, and nothing had asked it.

| Option for the second question | Result |
|---|---|
| Recompute the query without the input that the event names | Not possible: a name has a start but no end, and an aggregate's window can have several gaps. |
| Search for a subset | A subset sum over up to 1,200 segments per site. Not tried. |
| Check what every subset implies, per family | Chosen: `TentativeRowChecker`. It is exact for the joins, a bound for the aggregates, and says nothing on the values of `transient_alert`. |

An inexact row is now excused exactly where a late one is. Four checks became stricter with this: an inexact `transient_alert` fails unless
there is an outage; `hot-key` excuses only joins that read the key's region; a tentative span without a fault fails; and `bench faults`
requires `stalled` until the first node of a `KILL_ALL` is started. `RunVerifierTest` and `HistoryReportTest.tentativeStateWhileEveryNodeIsDownIsFound`
cover them, except the first two. They were written with the change. The history of `queryMayRecoverBeforeTheLastNodeListens` was tentative while every
node was down, and is now stalled.
