# A small pool of warm workers, and wider windows

## Problem

[On 24 machines](limits-on-separate-machines.md), JIT compilers took 1,180 of the correction's 2,290 core-seconds. Each owner had up to eight workers of its own, all in its
region, and up to 112 JVMs ran the operators for the first time. With free CPU, eight jobs per owner and fixed windows still took 11 to 21 s in simulation.

## Decision

| Question | Options | Choice |
|---|---|---|
| Which workers? | Per owner; two per region for all | Two per region, on different hosts. A job goes only to a region that it reads or to its owner's, since any other may still be cut off. |
| Who drives the warm-up? | The owners, through real jobs; the worker | The worker. It then also continues in a split, and loads no head. |
| Over which rows? | All regions; its own | Its own, which costs no WAN bytes. |
| For how long? | 30 CPU-seconds and then 2% of a core; until the compilers are quiet | Until three rounds have under 10% of compilation, at most 60 s. A JVM with only the quick compiler then stops early. Compiled code is not evicted while the code cache has room, so nothing repeats it. |
| On which clusters? | All; those where it matters | Only for a table in several regions with over 6,500 rows/s in the worker's. Idle and test clusters make one call per 10 s. |
| Credit for results | Equal shares; by event time | By event time and by the expected size. With shared reads, a sixth of the heap gave 9.5 s in simulation, and a twelfth 11.1. |

## Measurements

`ScaledStorm` simulates the 10-minute storm with free CPU. These runs have 20 `beam_health` and 3 `sky_hotspot` queries, one seed each, and no limit of the socket's window.

| Heap at full size; scale | 811f8c43 | The pool, 24 jobs, and a connection per read |
|---|---|---|
| 1.5 GiB; 1/64 | 20.1 s | 10.1 s; 8.6 s once the members' read slots were scaled too |
| 256 MiB; 1/32 | 24.3 s | 15.4 s |
| 256 MiB; 1/64 | Over 60 s | Over 60 s. Fixed overheads fill a heap of 4 MiB, so this scale says nothing. |

In a real storm of 10 nodes on 5 shared cores, a warm-up's rounds fell from 14 to 22 s to about 1 s. The replay threads then took 2.5 of the correction's 61 core-seconds.

## What failed

- **That warm workers remove the compilation.** In that storm the compilers still took 31 core-seconds, evenly on all nodes: members and heads also run their part of a correction for the first time.
- **`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`,** so that healing deoptimizes nothing. Compilation fell from 31 to 24 core-seconds, the replay threads rose from 2.5 to 4.0, and the correction was no shorter (one run each). Not kept.
- **A job that had never had credit counted as a straggler,** and its worker was suspended for 30 s. A job now has no unit cost once it has lacked credit.
- **The pool follows the ingest members.** In a cluster without idle nodes, a set change during a split can move it to cold nodes.
