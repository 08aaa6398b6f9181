# Why 141,857 seeds missed 22 faults

## Problem

At b29907f a review and tests on real processes found 22 kinds of loss, wrong result, crash and permanent stall. The soak had
reported one of them, the refused resend of trimmed rows. More seeds would not have helped: the others were outside the draw.

| Reason | Faults that it hid |
|---|---|
| The load is a few kilobytes per second, and every size was a constant for megabytes. A fetch was one step, credit never ran out, and only a short retention shrank the spool. | A recomputed pane labelled stable; a step's output beyond the quota; a failed replica that pins the log; a large catalog entry |
| An fsync always succeeded within 2 ms. | The hung member; pages counted as synced after a failed fsync |
| Damage came with a crash and never with a reboot, on one node, at a uniform position. The boot memory then showed the loss. | Damage taken for a torn tail; different blocks in two replicas |
| A rollback kept the boot memory. The catalog changed a few times per run, and nothing compared its copies. | The voter that votes after 5 s; the stale read of a deposed leader |
| Every source had a perfect clock, and was sending or disconnected. | The row dated 2072; `stable` with all sources silent |
| Each run healed everything and closed the streams before it checked. A stall that ends only then looked like lateness, or like nothing. | The hung member |
| The draw stays within the promises: one destroyed copy, no failing query, no removed node, no restore of all nodes. | Both last-stage replicas erased; the removed node's secret; the spool after a restore |
| The code is outside the simulation: event loop, HTTP, agent, alert lifecycle, Python, Kafka, file parsers. The reference is the same engine. | Swallowed exceptions; exhausted heaps; a paused site's agent; repeated alerts; the state topic; wrong values |

The first six rows are now drawn, except for queries that exceed their quota and for bandwidth. The rest have tests of their own.

## Decisions

- **Capacities** are one record in the `Environment`. With the defaults, seeds 1 to 8 kept their trace hash.
- **Correlated faults are kinds of their own.** A lost catalog entry needs a minority that changes, a commit and a rollback in one
  order. Independent draws of up to three faults would rarely line up, so one kind moves a random minority every few seconds under
  catalog calls. Its order and targets are random.
- **Severities.** A late status used to hide an untrue row of the same subscriber, since each invariant reported one violation.
- **A standstill is permanent after 360 s** without a fault, with the streams open. 60 s was wrong: with steps of one row a redo ran
  at the speed of the input, and a subscriber of the standby replica waited for its copy after 300 s. That is a *long stall*, which still fails.

## Finding the reverted fixes

The hung member, the row dated years ahead, the two damaged replicas and the silent sources appeared within the first 160 seeds.

The recomputed pane took longest. It needs a tentative fetch in progress when its hole commits, and a consumer that does not cancel.

| Draw | Wrong or diverging stable output |
|---|---|
| Small steps, with independent crashes, silences and busy loops only | 0 of 532 seeds |
| Only a kind that crashes nodes during one silence, with slow workers | 1 of 743 |
| The same while other sources fall silent in turn, so that a spool stays half full | 3 of about 530 |
| All kinds, with that one three times as frequent | 3 of 4,562 |

Taking damage for a torn tail gave no violation in 88 seeds of damage and power loss: a voter's recovery now treats any lost suffix
as a rollback, so one fix masks the revert of the other. A second value for a version would need two damaged voters, which no promise
covers. The check is therefore that a node never recovers an earlier catalog copy than it had synced. Its first version also counted
a copy that a restart had read from the page cache, and failed 7 of 8,573 seeds wrongly.

## What it found after the fixes

| Symptom | Cause | Change | Test |
|---|---|---|---|
| Commits stopped for good | A running primary could not read an uncommitted entry, and reset the backup's session forever | It reopens its copy | `DamagedTailTest` |
| Commits stopped for good | A damaged member beside empty newcomers barred every takeover | An intact holder of an earlier set lifts that | `DamagedSeedTest` |
| Stable rows were lost | A replica that was behind copied its peer's state together with a damaged span | It computes the span while it has the input | `DamagedTailTest` |
| A source was refused for good | A node with a hung or restored disk said that a new stream did not exist | Only a description that a leader has confirmed refuses | `StaleCatalogCopyTest` |
| A new partition committed nothing | Its first set had a hung disk | Creation tests the disks | `StaleCatalogCopyTest` |
| Primaries resigned in turn forever | They compared slow syncs with a newcomer's, which had not synced yet | A member syncs again when a peer lags | `IngestHungDiskTest.replacesAHungMemberWhileTheOthersAreSlow` |

The last came from that test and not from a seed: the disk test at creation shifted its random draws.

## The soak after all fixes

| Code | Seeds | Safety | Permanent stall | Late |
|---|---|---|---|---|
| Before the last two fixes above | 13,176 | 0 | 1 | 333: `Stall` 182, `Freshness` 97, `Correction` 45, `Completion` 9 |
| b32f381 | 25,153 | 0 | 0 | 310 |
| b32f381, with every crash losing unsynced writes as a power loss does, but keeping the boot memory | 1,500 | 0 | 0 | 18 |
| 9b46094 | 22,616 | 0 | 0 | 304; and one node with an empty, full disk failed to start (5040417) |
| 139d642 | 22,076 | **1** (6310198, reported as an error) | 0 | 299 |

The third row exists because [queued writes](../docs/storage.md#a-slow-or-full-disk) made a real kill harsher than the simulated one. It was a
one-line change in `SimulatedProcess.crash`, and is not kept, since tests of the page cache need the milder crash.

Seed 4021183 reported a lost stable row, and the simulated source was wrong. The region's other site had a fast clock, so the pause was filled up to the
clock, 20.506 s. `RESUME` returned at 20.597 s, and the source then sent a row dated 20.500 s. The primary refused it as abandoned, as documented, but the
reference counted it. The source now waits one tick if another is ahead, and CI runs that seed.

**Seed 6310198 was a real loss.** A query was dropped at 46.5 s, with its replicas at 46.3 and 46.4 s. Subscribers had the three stable rows between.
The shorter replica had not copied them when the longer one's block was damaged at 57 s, during a storm; a dropped replica asks every 10 s. It later
copied the state with the hole. The cause is that a drop released the input at once, while a running query keeps it until every replica has a checkpoint.

| Option | Verdict |
|---|---|
| Copy more often | It only narrows the window. |
| Recompute the dropped version as a successor | The input may be trimmed by then. |
| End the record before the hole | It discards delivered rows, and in a split that can be minutes of them. |
| Run on until an earlier run's output must have been passed | An expensive query that is far behind would never stop. |
| Keep the input until all replicas are durable at the furthest reported frontier (`DrainEntry`) | Chosen. `DroppedRecordTest` erases the leading replica's disk. |

The end is not known until a replica reports it. If the leading replica loses its tail before that, the record is a shorter prefix than a subscriber saw.
