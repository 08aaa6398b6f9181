# Tentative work that a CPU shortage makes late

## Problem

At 70% load a cluster has 43% spare CPU time, and a second lane for every query needs 70 to 80%. In the overload simulation, 7 of the new seeds 101 to 118 failed a budget,
and any change of schedule moved the pinned ones across theirs. A log of every step (node, program, purpose, span, cost) showed where the recovery's time went.

| Seed | Waste |
|---|---|
| 9, 4, 8 | Lane trees ran 7 to 18 s late at their last stage, for as long as the correction lasted. The head saw little of it: the queues of eight stages hold 100 events. |
| 1, 4, 9 | A stage ran three or four trees: those of both heads, and requested ones. A head started a new one for each stale request that its peer forwarded. |
| 5, 7 | A tree started during the recovery, for one stage whose backlog had passed 15 s. It took all spare time, and the stable lanes gained nothing for 25 s. |
| 7 | A trailing lane ran 3 to 6 s behind the foremost one for 25 s, although the query's lookback is short. |
| 6 | A trailing lane needed 10 s to gain 3 s. Replay jobs passed the rows of a stateless scan on a second time. |
| 6 at 90% | A paused lane was forked again as soon as the stable lane had passed it, and computed the whole backlog. A standby never paused its lane. |

## Changes

Seconds until recovery, one deterministic run each. Each row adds to those above it, and other work changed the schedules in between, so a difference of a few seconds means nothing.

| Change | Before | After |
|---|---|---|
| A head pauses a tree that stays late (`TreeSuspension`), and current stages take confirmations while the result is far behind | Seed 9 never, 7: 49, 8: 73, 1: 40, 4: 30, 5: 41 | 27, 19, 40, 24, 21, 36 |
| A stable lane that is slow stays `DELAYED` (`TimelinessRule`) | Seed 9: 24, WAN x1.40 | 19, x1.12 |
| Jobs for a short backlog only if all scans are stateful, by itself | Seed 6: 49 | 35 |
| A standby pauses a busy lane, and a slow commit does not end a pause | Seed 6 at 90%: 248 | 194 |
| A pause lasts until the stable lane is current | 194 | 104 |
| A head ignores the demand of its peer | Seed 4: three requested trees, a span computed 4 times | One, at most 3 times |
| A starved stable lane is `DELAYED` even if commits are late too, and its head refuses requests | Seeds 4, 122, 131: 29, 35, 35; WAN x1.37, 1.40, 1.38 | 19, 18, 21; x1.17, 1.08, 1.25 |
| No request during a slowdown (`SlowdownDetector`), and a trailing lane ends once it could only repeat output | Seed 7: 43, 5: 34, 4: 21 | 16, 22, 15 |

The price: in a CPU shortage with under 60 s of backlog, a staged query has no fresh rows until its stable output is current. Before, some had them for part of a longer recovery.
With a longer backlog, as in a 10-minute storm, no tree is paused or refused.

Of the seeds 101 to 118, 4 still fail a budget, and none its recovery time: [N460](bugs/N460-span-computed-too-often.md) twice, [N461](bugs/N461-stalled-in-an-overload.md) and [N842](bugs/N842-lane-trees-in-an-overload.md).

## What failed

- The foremost lane waited up to half its deadline for a trailing lane, which is in 67248f24. By itself that took seed 6 from 49 to 40 s. With the other changes it gained 1 s of 29,
  and it spends slack that a collection needs, so it was removed. One real storm with it had 585 late `beam_health` rows on a node with over 20 full collections; the cause was not traced.
- Confirmations at stages that are current gain little by themselves: in seed 5 the stable lanes mostly pass a span before the tree does.
- Running the other head's tree only while the own one is in time did not reduce the number of trees. After a pause, input is sent again with new origins, so no tree is late at first.
  The last stage now asks for all trees only once it has lacked history.
- Releasing the buffered rows that only a standby or a lane fed by jobs retains left the heap growth of seed 6 at 90% unchanged, at 1,956 to 1,974 of 2,048 KiB. Most of it is 30 s of input.
- Not built: a stage that waits 300 ms for its own head's tree. Behind a broken chain, each stage would add that delay.
- Not built: fewer reports from the spare members of a partition. They would then seem to lack rows.

## False stalls

A subscriber called a query stalled if its newest news of input was older than `max_delay`, unless that news had itself arrived later than that. News that arrives after 2.9 s is
followed by a false stall 0.1 s later, so the threshold is now half of `max_delay`, and at least 1.5 s. A silence of both replicas is no stall while their last news is recent.
A stage whose output is old reports a smaller lead of its input, since eight leads of under 1 s each added up unreported.

## One timer for all heads

Each tick of a head cancelled its timer and scheduled another, which took 0.042 of 7.8 cores on 36 healthy nodes. With `TickTimer`, one timer per node, that is 0.015. Each figure is 12 s of one profile.

## Real storms

One 60 s storm on 36 nodes with all changes had 39 late rows, all of `transient_alert` in the first 2 s after healing, and was corrected in 18 s. Runs vary too much for that to show a gain.

In a storm with 5,471 late `sky_hotspot` and `brightest` rows, their two nodes used 0.76 cores together after healing, of which replay threads took 0.05. One of them had a full collection of 350 to 660 ms
about every 2 s, and live steps caused most of the allocation, by decoding rows. A pause of all correction work on a late node would thus free little, and was not built.
