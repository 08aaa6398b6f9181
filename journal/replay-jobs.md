# Replay jobs, and one replay for both chains

## Problem

With the first heads, a real 30 s storm was not corrected within 45 s ([N833](bugs/N833-heads-do-not-recover-from-a-storm.md)). Both chains replayed. Each query did so by itself, through the
buffer of the live input, on the nodes whose heaps were fullest, and queries that drifted apart each fetched the node's whole selection again.
[replay.md](../docs/replay.md) has the result.

## Options

| Option | Verdict |
|---|---|
| One shared cursor per node, and each stable lane runs its own operators | No warm-up and no new protocol. But all allocation stays on the six nodes whose collections already delay live rows. Not built. |
| Scans where the log is | Saves the transfer of rows. But a scan that drops the groups which fail `HAVING` must read all regions, and members are the nodes that commit. Not built. |
| Jobs over time slices, on the less loaded nodes | Chosen. |
| One job for the heads of all nodes | One pass over the log instead of one per owner. It needs the owners in lockstep. Not built; see the roofline below. |

A job returns the stage's checkpoint with its last slice. Without it, each checkpoint of the replica would need a warm-up on the head.
A task that fails is not retried elsewhere: the lane reads that span itself. So errors, quotas and trimmed input keep one implementation.

## Real storms

36 nodes, 256 MiB, C1, on 22 cores of a machine that also ran tests, with a profiler. One run each. The live path and the commit changed between the runs too, so no row shows one change by itself.

| Storm | Correction | Finding | Change |
|---|---|---|---|
| 30 s | 54 s, after the load had ended | A job over 10 s of selective input took 20 s. A member ran one step per background turn, 37 in a row. | Up to 16 steps per turn; a job's steps need no background turn |
| 30 s | 49 s, likewise | Jobs covered about 1,800 s of input for a backlog of 35 s. Reading the log took 1.6 cores, and the operators 0.8. A lane that was held back closed its reader, and slow lanes lost their results. | All heads of a node open their readers together, and jobs run ahead of the lanes |
| 30 s | 24 s; one node exited on a bug in the scheduler | Jobs started during the split, for input that was committed but unreachable. Standbys copied 4 to 9 MB of state per second. | No job for unreachable input; copies paced by size |
| 60 s | About 42 s | Up to 8 jobs each had the full window at the owner of `beam_health`: 100 and 121 full collections | The jobs share one window |
| 60 s | 31 s | The cores were saturated for 20 s. 46 rows were late. | Jobs also compute the last seconds before confirmable output |
| 60 s | 30 s | Likewise; the backlog took about 18 s to commit. 316 rows were late, all due within 3 s of healing. | |

## Wrong guesses

- **That a worker without a finished step for 9 s has failed.** In the overload simulation one job was repeated 6 to 9 times, and the correction never ended. A job now moves only if another has been 4 times faster.
- **That jobs are never worse than the lane's own read.** Without idle cores, their warm-ups and the second transfer cost time: overload seed 6 at 70% recovered in 49 s with jobs, 43 s without, and 92 s with one job at a time.
  Jobs that run only stateless scans now need a backlog of 45 s.
- **That blocked replicas need no reports.** Both then started up to 8 jobs before they had agreed: 94 s of jobs for 60 s of backlog in `ReplayJobTest`.
- **That a lane with an open reader can always wait.** At confirmable output inside a job it had no slice to read, and a checkpoint waited for its warm-up, which blocked the confirmation. Its standby waited
  for the copy for ever. `LaneDriverTest` and `ReplayRoleTest` pin both.

## Distance to the goal

The goals are 8 s after a 60 s storm and 30 s after a 10-minute one, or about 0.5 core-seconds per second of backlog. In the run of 31 s, 22 s of the profile covered about 76 s of backlog:

| Work | Cores | Core-seconds per second of backlog |
|---|---|---|
| Jobs and the stable lanes' stages | 1.9 | 0.55 |
| Members reading, selecting and encoding the log, once per owner | 1.3 | 0.37 |
| Event loops, including all live work | 7.7 | |
| Garbage collection, including that of live work | 3.4 to 4.7 | |

So the operators alone fill the budget with C1, and the log, the transfer and the collections take several times as much. A 10-minute storm was not run. The next steps by expected gain:

1. One job for all owners, which reads and transfers each row once.
2. The stage of `beam_health` runs on its owner, beside a tentative copy of its state. A job that starts from a checkpoint would move that work and its collections away.
3. A worker compiles every query at its first job. The first job of 45 tasks took 5 to 8 s on saturated cores.

## The critical path of a 60 s storm

Two profiled runs of 36 nodes on 22 cores of a shared machine. The first was corrected in 26 s. In the second, 12 `beam_health` queries became current only after the load had ended, at 40 s.

| Seconds after healing | Event | Run |
|---|---|---|
| 1 | The replicas have their roles, and the first jobs start. | Second |
| 3 to 9 | The backlogs of ten partitions have been transferred. Two more restart their transfer, and end at 11 and 12. | First |
| 4 to 30 | Jobs over 5 s of `beam_health` take 2 to 5 s each. | Second |
| 7 to 35 | At one owner, seven jobs take 16 to 22 s each. | Second |

| Work during the first correction | Cores | Allocation, MB/s |
|---|---|---|
| Event loops, including live work | 7.3 | 2,800 |
| Garbage collection, with about 180 full collections | 3.4 to 4.7 | |
| Jobs and the stable lanes' stages | 1.75 | 1,030 |
| Members reading (0.30), decoding (0.36), selecting (0.24) and encoding (0.27) the log | 1.27 | 1,920 |
| Disk threads | 1.07 | |

- **The slow owner** had 12 of the 20 `beam_health` heads of its chain, and was an ingest member too. Its live heap of 150 to 180 MiB filled the old generation: 84 full collections, and 16 s of pauses.
  Its replay threads used at most 0.1 cores. After the load had ended, its jobs covered about 55 s of input in 5 s. Which rule held its lanes back is not traced.
  Its standby did not take over, since any progress counts, also one slower than real time.
- **The log is read about ten times:** members allocated 13 GB of read buffers for a backlog of 1.2 GB. In the second run, 19 owners had 487 jobs, of which 188 returned under 2.5 s of output.

Two changes followed, and neither was timed by itself. Readers of committed rows ask a member with many heads after the other members of its region, and they and the owners of jobs receive
messages in the transport's reused buffer.

Tried and not kept: a lane waits up to 1.5 s for a full span while its backlog commits. One run, which also had the changes above and others, was corrected in 18 s with no late row.
But 168 of its 399 jobs were still short, so the guess that most short jobs follow the commit is not confirmed. No node of that run had over 5 s of pauses.

Not built: one job for all owners; decoding only the filter's columns before the selected rows; a takeover from a peer that is slower than real time.
