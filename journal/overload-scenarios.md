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
