# Whole-cluster simulation

## Problem

The promises concern faults that overlap, at moments that a test with real processes rarely hits and cannot repeat.

## Decisions

**Checks read a recorded history, and observe the faults.** A sampler records processes, links and placement every
100 ms. Scenario tests and random tests therefore share all five invariants, and neither declares what should be reachable.

**Freshness is checked on rows, not on frontiers.** An empty tentative segment advances a frontier without delivering
anything. Around a fault, input may or may not arrive, so the expected result is not unique. Each 100 ms of a site's input
is classified as certain, impossible or uncertain, and a row is required if it does not depend on uncertain input, or is in
the results over both the certain and the whole input.

**Aggregates identify their input.** Each event in a cell and window has its own bit in `row_mask`, so `SUM(row_mask)`
shows a row that was counted twice or never sent, without enumerating subsets.

**The simulated TCP backs off.** Frames wait out a split and are retransmitted up to the split's length later, and a lost
SYN is retried after 1 s. A network that resumes at once would have hidden the need for standby connections.

**No plan cache on the nodes.** I expected Calcite to dominate a seed. In a profile of 60 seeds, planning took 0.5% of the
samples and the invariants 11%, and the rest was flat. Only the reference's plans are cached.

## What it found

No seed has shown a wrong stable row or a lost tuple, except that a full disk could stop a query for good (below). The
rest were faults of timeliness.

| Symptom | Cause | Change |
|---|---|---|
| A 1 s query stayed tentative for ever after any fault | Leaving tentative mode required stable input within a quarter of the deadline, less than the commit time on a 130 ms link | A second without a missed deadline also ends it |
| Rows up to 0.3 s late after a region lost power | A consumer tried the ingest members one by one, 700 ms each | It subscribes to all when none is healthy |
| `stalled` came late, or changed back after a restart | Each hop and each new fault restarted the timeout; the source timeout alone was 1 s | The timeout runs from the newest input's origin; the source timeout is 500 ms |
| Reachable rows missing until the correction | A revision over a long span was labelled with all input absent anywhere in it, so consumers kept the older version | A bucket ends where the absent input changes |
| Late rows every 1.6 s under a slow ingest member | The consumer returned to it whenever another member had made the feed current | A member that is behind another is not healthy |
| Late rows 10 to 20 s after a primary became slow | The source's receipt timeout followed the measured round trip | That allowance is capped at 300 ms |
| The last rows of a query came 1 s after the close | The closing segment was treated as backlog, and fetched at each stage | It is pushed |
| A full disk stopped a query for good | The error of a checkpoint was wrapped, and so classified as permanent | The cause is examined |
| A full disk on an ingest primary hid its region | The member deferred every segment but looked healthy | Fixed in the ingest code |

Without full disks, 21 of 150 seeds failed at first, 3 of 300 after the first three changes, and 8 of 1,000 before the
sixth. Those counts include the faults of the checks below, which were corrected along the way. With all
changes and all fault kinds, 2 of 500 new seeds failed; `docs/simulation.md` describes both.

## Faults of the checks themselves

- A hopping window with a 250 ms slide covered six ticks, so two events shared a mask bit. The slide is now 100 ms.
- A link counted as fast as soon as its delay was removed, although frames still queued behind the delayed ones.
- `Stall` demanded a report when one source was missing and then another, though neither for `max_delay`; when a source's
  last segments had already reached a node; when a resumed node delivered input that it had buffered; and when no other
  input was reachable either. It now tracks each source, and uses the same reachability as `Freshness`.
- A query that is created with a backlog, and a stream whose source has not started, were taken for a healthy cluster.
- With round trips up to 150 ms, 2 of 600 seeds drew a 1 s bound that the planner rightly refuses. The limit is now 140 ms.
