# Jobs seal panes, and a step merges its windows together

## Problem

The last 36 s of the 10-minute storm's correction were one node that ran the stages of 12 `beam_health` queries over the results of jobs. Its collection log shows a young
collection every 25 to 60 ms and three full ones per second. In the profile of a 60 s storm, those steps allocated 35% for merging and sealing the panes again
(a step with several batches missed the path without a merge), 31% for merging windows and 24% for decoding. Merging windows took 63% of their time.

## Options

| Option | Verdict |
|---|---|
| Share closed panes among queries | Not built. The filters differ, so [47% of the states are distinct](shared-scans.md#not-built): half of the memory at best, for a registry, a new checkpoint format and shared quotas. |
| Jobs run the stage too | Not built. A job of 5 to 10 s would warm up for 60 s. |
| Jobs omit the groups that cannot pass `HAVING` | Impossible in a short job: a row up to 59 s later or earlier makes a group pass. |
| Panes outside the heap | Rejected. It hides the memory from the limit, and the collector still has to free it. |
| Cache the decoded states of the passing keys between steps | Not built: about 8 MB more state, by the counts. |
| The job seals each pane (`PaneSealer`), and the stage retains the bytes | Chosen. The checkpoint's format already had that form. |
| The windows of one step share their key filter, and each half merges its common panes once | Chosen. It keeps nothing between steps. 16 windows of 60 panes read 109 panes instead of 960. |

Joint windows contain more groups that `HAVING` rejects, and an overflowing sum in one would have counted as an error. A group that a cutoff allows omitting now counts none,
which also removes the count's dependence on hash collisions. The size limit of arrays had the same dependence ([N1050](bugs/N1050-array-of-an-omissible-group.md)).

## Measurements

`QueryBenchmark beam_health 2 1000 5000` with C1, second pass, three runs side by side. The figures are per second of traffic for the 20 queries.

| | Job, ms | Job, MB allocated | Stage, ms | Stage, MB allocated | State, MiB |
|---|---|---|---|---|---|
| Before | 37.9, 37.1, 38.2 | 17.3 | 28.3, 31.1, 29.6 | 37.6 | 50.7 |
| After | 32.7, 43.4, 37.7 | 24.7 | 5.1, 6.6, 5.3 | 6.4 | 50.7 |

With stage steps of 10 s the allocation is 5.7 MB, of which 2.2 are the panes themselves. Live steps of 250 ms, which use neither change, stay at 21 to 22 ms and 19.5 MB in the stage, so that is about what
sealing alone would leave. The results had equal digests, and the stages' checkpoints had the same bytes as those of the earlier build's live steps.

The state is as large as before, and each pane of a replay still reaches the old generation once.
