# Lanes across stages: trees of numbered events

## Problem

Plans of several fragments still ran on the runtime in which each hop decided what is absent. [The model](later-stages-model.md) had ten rules for running them on heads.
They needed lane output files, a second checkpoint, lane ancestry in every status, and replay jobs. [lane-protocol.md](../docs/lane-protocol.md) describes what was built instead.

## Options

| Question | Rejected | Built | Reason |
|---|---|---|---|
| How a stage follows | Deduplication by lane and span | One numbered sequence of events per tree | Forks, duplicates, several producers and a restart become one comparison of two numbers. The price: a trailing lane's step can delay the foremost one's, by a window at most. |
| Stable scan input of other fragments | Sent by the head, with replay jobs for gaps | Each fragment runs its own scans over committed rows | The stable record depends on no head, and ingest floors, checkpoints and logs stay as they are. The price: each partition reads and scans all selected rows. |
| A stage has passed the fork | A second, older checkpoint with its input | The leaves advance together, and a stage stops at an announced root | It costs no disk or memory, and up to one one-way delay between the chains of healthy latency. |
| A stage returns after a long outage | Files of each lane's output | 15 s of events in memory; then a new tree, first with an empty root and then with a stable one | After a storm, every stage would otherwise replay lanes over one region's input while the correction needs the cores. The ingest logs already hold the history. |
| Where the head's own stage runs | In the head's lanes | As a follower like any other | A requested tree is then only a second `LaneDriver` without a stage, and the lane rule did not change. |
| Who requests a tree | Every stage | The last stage | A replica that lacks a tree needs none while its peer has it. The request takes about 0.5 s through eight scattered stages. |

The Python model checked the rejected column, so it was deleted; it is in 69446088. The simulation checks the protocol itself, and `LaneTreeTest` has the model's cases of history.
Its counterexample `ROLE_ONLY_WITHOUT_HEAD` remains: if the head has some input but no relay reaches a table that only a later stage reaches, tentative output lacks that table and names it.

## What failed

The first version had no confirmation, and every replica ran the trees of both heads. It passed the scripted fault tests and 113 simulation classes at once, and failed 19 of 21 overload cases.
Each row adds to the one before. Other work changed the heads meanwhile, so the last two figures are not from these changes alone.

| Change | Rows computed in a 15 s commit stall, relative to healthy (`SESSION`, `PIPELINE`) | Recovery from an 18 s burst at 70% load (seed 12; bound 57 to 60 s) |
|---|---|---|
| First version | 2.74, 2.57 | Never; a span computed 9 times; longest task 42 ms |
| `Confirm`, and only the own chain's tree | 2.05, 1.64 | Never; 8 times; 15 ms |
| No tree for lateness that only CPU causes; an unused tree pauses; one event per task; a head's step and its own stage's are metered as one, as in a single fragment | Under 1.3 | Never; 3 times; 6 ms |
| A standby gets no events; replay yields to overdue steps | | 59 s |
| No request while routes are still arriving; confirmation only while late | | 14 s |

- **Waiting for a confirmation kept a chain correcting for ever.** A stable lane waited up to 700 ms for each `Confirm`, so it was not current, so it recorded further output for confirmation. 4 of about 300 soak seeds.
- **Routes arrive through each partition at another time.** After a stall the last stage requested trees that omitted reachable partitions. A request with omissions now has to persist, and output that omits a returned fragment is dropped.
- **A spool quota of 1 KiB allowed 1 KiB per round trip,** and 3 of 140 seeds missed the correction bound. The quota now covers the connection's credit.
- **A window in bytes hid a slow stage from its head.** The queues held 10 to 40 s of steps, and the head applied none of its overload rules. A consumer with 12 queued events now pauses its producers.
  Together with a restored check for a diverging correction, overload seed 9 went from no recovery to 30 to 45 s.
- **Confirmed output crossed the WAN twice,** as a step and as a fetch. A stage now keeps the step's rows in its stable input, where the producer's digest confirms them. In two disk stalls the traffic fell from 1.31 and 1.32 times the healthy value to under 1.3.
- **Tried against the remaining overload failures, and not kept:** refusing a tree that the stable lane has overtaken (no gain on eight seeds), and refusing one whose root is late
  (seed 7 recovered in 47 s instead of 53, but seed 9 in 62 s instead of 35). Not tried: taking a tree's events from one replica only, which would halve the traffic of a requested tree.
- **Merging steps at a follower** was considered and not built. After healing the labels change every 50 to 100 ms, so few steps could be merged.

## On real processes

A 20 to 30 s storm on 36 nodes, one run each, on a shared machine. No chain of `transient_alert` survives it, so every one needs a requested tree at healing.

| Build | Late `transient_alert` rows | Cores under the staged replicas, healthy and after healing |
|---|---|---|
| The old runtime | 691 | |
| First version | 752 | |
| With confirmation | 650 to 2,792 in four runs | 1.0 and 2.2 |
| Offers combined only on change; only these 30 queries | 0; the slowest after 2.5 s | 0.5 and 2.2 |
| Also: a tree that no last stage follows ends after 15 s, and a requested one reads 10.5 s instead of 21; all 200 queries | 0; the slowest of all queries after 2.5 s | 0.3 and 1.8 |

Before the last change, both heads ran their trees of the storm through the first two stages, and forked trailing lanes for each returning region, although nobody could use them.
