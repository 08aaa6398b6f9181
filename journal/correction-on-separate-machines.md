# A correction with warm workers on separate machines

## Question

With the [warm pool](warm-worker-pool.md) and [shared reads](shared-replay-reads.md), does the commit or an owner's event loop limit the correction? One loaded machine cannot tell.

## The run

8926012d, which has no [striped links](striped-links.md), on the machines of [the first profile](limits-on-separate-machines.md), with a split of only 300 s. One run. The hosts took 9 to 16% of the machines' time
on average, and about half of three machines, among them both of r07. The gate passed, and the correction took **28.5 s**.

| Phase, s from healing | Half | Last | Why the last was last |
|---|---|---|---|
| The backlog is transferred (12 regions; 317 to 912 MB) | 4.7 | 13.2 | r07's primary had 0.29 of a core and waited for 0.47, beside 2 cores of JIT compilers |
| The jobs of the backlog have ended | 15 | 21 | A job on r07 took 10.9 s, and every global query needed it |
| All but `beam_health` are current | 23 | 25 | A further job of 2.5 s, for 1.5 s of input |
| The replicas of `beam_health` are current | 28 | 37 | Further jobs of 3 to 7 s; then a standby whose copies were late replayed everything itself |

| Mean cores | 0 to 6 s | 6 to 14 s | 14 to 26 s |
|---|---|---|---|
| JIT compilers | 37.6 | 25.2 | 15.6 |
| Event loops; their wait for a core | 22.2; 15.8 | 14.9; 11.5 | 10.2; 7.3 |
| Replay threads; their wait | Under 1 | 9.1; 13.8 | 4.4; 9.4 |

No owner's loop exceeded 0.64. The warm-up took 19 to 60 s of jobs and 15 to 46 s of compilation per worker. It coincided with the cold start of the other nodes, and 33 spans were tentative without a fault.

## Causes and changes

None of these changes has been timed by itself on those machines.

| Evidence | Change |
|---|---|
| A job's first read took 3 to 5 s on new connections, and later ones 0.5 to 1.4 s. The last jobs found their connections closed. | Striped links, which stay open for 30 s |
| The compilers took half of all time, on members and heads, which run this code for the first time | In a cluster of several regions, the optimizing compiler gets a low priority once it has been quiet (`JitCompiler`). One region keeps the normal priority, for new queries on busy cores. |
| The busiest primary's loop was full at 160 MB/s | I/O threads |
| One slow worker delayed all queries, but was faster than real time | A job moves when a lane waits for it, and a later one has taken under half of its time |
| Jobs stopped at a short run of confirmable output, and the span after it got a job only when the lane had arrived | Jobs pass a run that is under 1/16 of the backlog. A fixed 20 s was tried first, and would recompute too much of a short backlog on busy cores. |
| An owner's regional queries made its first global job 29 s long, so it missed the shared reads. Most reads had one or two owners. | Regional queries have a scheduler of their own |
| The warm-up competed with the cold start | It begins 30 s later, with a compiler of low priority |

## Faults at the peak

`ScaledStorm` with 8 `beam_health` and 1 `sky_hotspot` query, free CPU, a window of 2.6 MB per connection, and one seed. The fault is 3 s after healing, and that of the primary 1 s.

| Fault | Correction, s | After the change, s |
|---|---|---|
| None | 6.5 | |
| A worker is killed; paused | 6.9; 9.5 | |
| A home backup; a primary is killed | 7.7; 12.4 | |
| The replaying head is killed | 10.4 | |
| One worker takes 175 ms per step instead of 1 | 19.0 | 12.0, with the rule for overtaken jobs |
| The network splits again for 5 s | 22.7 | 16.5, since workers are tried again if most have failed |

With a split of an hour and 5 queries, the same simulation committed in 9.8 s and was corrected in 12.0 s, so the jobs keep up with the commit. It limits no machine's total rate, and memory was not measured.

## What stands in the way of the limit

- The largest region has 1.8 GB after 10 minutes. A machine moves 350 MB/s and its disk 340 to 430, so the commit takes over 5 s, after about 1 s of reconnecting.
- The last cell then needs about 2 s of round trips, and a query with a long lookback a further job for the input since healing.
- Every query waits for the slowest machine's commit. Nothing moves that work yet.
- The healthy p99 of stable latency is that of `transient_alert`, whose first stage [waits for the far chain's head](transport-cost.md). It is unchanged.
