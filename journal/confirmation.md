# Complete output is confirmed, not computed again

## Problem

When a commit missed the scans' deadline, every scan and stage forked and ran twice, although no row was missing. After 4 s more, the
scans dropped their stable lane, and consumers fetched the same rows again. A correction also redid everything up to the live edge, so the
backlog grew while it was redone. At 70% utilization, 30 s of stalled fsyncs had not ended 100 s later.

## Options

| Option | Verdict |
|---|---|
| Always run ahead of the commit, with a watermark message | The final design, but today a feed has nothing to carry the watermark, so it doubles 41,800 messages a second. It waits for groups. |
| Confirm only at the scans | It saves the fetch, but every stage still runs twice. |
| Confirm in every fragment, after a missed deadline | Chosen. A healthy cluster sends and hashes nothing more. |

A fragment lists the spans that its tentative lane emitted from complete input, with the digest of their rows. A change of input removes
the spans within its lookback. That is the proof; the digest guards each *consumer's copy*, which may come from another replica or an earlier primary.
The rule was [modelled in Spin](../models/README.md#confirmation) before the code. It replaces lane promotion, which only scans had.

The stable lane must still be able to take over if a span cannot be confirmed. Keeping forks of the tentative lane for that needs one at
each point where exactness could end. Instead the stable lane skips confirmed spans and warms up from one lookback when it is next needed.
That puts the planner's lookback on the safety path, so `LookbackTest` compares warm starts with full runs: 12,000 random queries and 694,000
cuts agreed. With an unbounded lookback the lane catches up in order, which is a second computation only if a checkpoint falls due in the middle.

A lane that is late now takes steps of a quarter of its lag. Before, a step covered 100 ms of send time however late it was, so a backlog gave no economy.

## What went wrong

| Defect | Found by |
|---|---|
| A confirmation stored a segment twice if a stable one lay inside its span. Rows were repeated. | The replicas' digests, in a rolling-restart test. The model has no spans with different edges. |
| With a small spool, the fragment waited for the end of a span whose input could not be stored until the stable lane had read on. | 13 of 276 soak seeds stalled for good. |
| A fragment whose live steps kept a worker busy never confirmed. | A review. The simulation's workers are too fast. |
| A commit that stopped inside merged steps withheld committed rows. | The same review. |
| A finished version's last checkpoint has no state. A node with an old catalog copy would have computed on from it. | Reading. Such a checkpoint now marks the replica as finished. |

## Results

Sky Watch with 4 regions of 3 nodes on 4 cores of an 8-core virtual machine, 30 s of a trigger, single runs. The machines differed: 70,000 rows/s
used 68 to 89% of the cores, and the table gives that share. "No" means that most subscriptions were not stable 100 s later.

| Code | Stalled fsyncs | All nodes paused | All nodes on one core |
|---|---|---|---|
| Before | No (69%), WAN ×1.56 | No (70%) | No (89%) |
| Confirmation and [workers](worker-steps.md) | No (84%), WAN ×1.98 | No (82%) | The run failed to start |
| And the [commit path](commit-path.md), and no hedge for lag | **10 s** (68%), WAN ×1.01 | No (72%) | No (80%) |
| And no revision for overdue input | **15 s** (84%), WAN ×1.17 | No (77%) | No (79%) |

Later runs of the stalled fsyncs, on one such machine, gave these times until stable. The first row is b32f381, with the commit path and queued writes.

| Code | Runs |
|---|---|
| With the hedge for lag | 40 s (74%), **no** (82%), 10 s (71%), 10 s (68%) |
| Without it | 15 s (73%), 10 s (66%), 10 s (69%) |

The runs did not alternate evenly, and the load explains as much as the hedge does. CPU was 1.2 to 1.5 times the healthy value, and the WAN 1.0 to 2.1.

So neither change was shown to end a stall by itself at that load. In [simulation](overload-simulation.md), confirmation and workers alone cut the seeds
that never recover from 10 of 16 to 1, and `CommitStallTest` holds the processed rows of a 15 s stall under 1.3 times the healthy number.

After a pause, the work counters show what remains. Healthy stages take 5,300 steps and 0.6 million rows a second. Afterwards their tentative lanes take 3,000 to 4,000
steps, their **revisions 4,000 to 5,000 steps and up to 1.1 million rows**, and their stable lanes 20 steps. Scans recompute 4 to 9 million rows a second beside 11 million live ones.
Input that is merely late counts as absent, and each arrival starts a revision that cascades through the stages.

Two quick changes were tried and not kept:

- **No hedge for lag**, with a failover when heartbeats are old instead. The soak was no worse, and the overload no better.
- **No live revision for input that has already missed the bound.** Revisions fell to about 2,700 steps a second, and nothing recovered. A revision carries no send time, so
  later stages cannot apply the same test. That belongs to [one revision rule](runtime-replacement.md).
