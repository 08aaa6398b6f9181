# Ingest changes nothing while every member is slow

## Problem

[Eviction by relative lag](ingest-eviction.md) covered slow disks. A busy CPU still looked like a dead node: silence was measured on the wall
clock, and a probe had 600 ms whatever the load. After a `KILL_ALL` on a saturated machine, the three partitions elected their primaries 5, 10 and
11 s after the last node was up, since every member had to answer two probes in time.

## Changes

The tests are in `IngestOverloadTest`. "Before" is 99a809e, whose rules for these cases are those of b29907f.

| Change | Test | Before |
|---|---|---|
| Silence is measured on the failure detector's clock, which stands still while the observer is paused or behind. | `keepsItsSetAndTermWhileAllNodesAreSaturated`, with CPUs 300 to 30,000 times slower | All 5 cases had a new term, and 2 a new set |
| The same | `keepsItsSetAndPrimaryWhenAllNodesResumeFromAPause` | A new primary in 1 of 6 seeds |
| A member's frames count as signs of life, and its own delay is no lag of its disk. | The first test, once heartbeats preceded queued work | A busy primary resigned for its "stalled" syncs in 3 of 5 cases |
| An election does not decide without a member whose heartbeats arrive, and doubles its probe timeout. | `electsAPrimaryAfterARestartWhileEverySyncOutlastsAProbe` | **No commit in 60 s.** Each attempt queued another durable promise, and timed out |
| A set without a home member probes the home region every 600 ms (`HomeMonitor`), and returns when a node answers. | `returnsToAHomeRegionWithinThreeSecondsOfItsRestart` | No home member in 4 of 5 cases |
| A round of probes that follows one which reached no other region changes nothing, since it may span the healing. | `keepsItsSetWhenASplitHealsDuringARoundOfProbes` | The remote member was evicted in 3 of 7 cases, measured after the changes above |
| `status` names slow syncs. | `BlockerTest.namesSlowSyncs` | The cause was `recovery` |
| A catalog voter that cannot write its first record starts, and writes it when it joins the group. | `FullVoterDiskTest` | `No space left on device` from the constructor |

Timeouts decide only when a takeover or a set change is tried, so the [model](ingest-model.md) is unchanged.

The timing constants of replication and of the source now derive from the four base timeouts. Three retry delays went from 200 to 250 ms, and three
delays of 300 or 400 ms became the failure timeout of 350 ms. The members' heartbeat had a period of its own, equal to that of the poll which sent
it, so a poll that came early skipped one. It is deleted.

## Wrong guesses

That the durations of syncs could be measured on the detector's clock too. A member that paused often then reported short syncs, and another
was evicted (`keepsItsSetWhileEveryDiskIsSlowAndALoopBlocksBriefly`). Only the duration of a lag is.

That the late rows after a `KILL_ALL` come from ingest's protocol. With restarts spread over 4 s, a restarted home member has live rows within
500 ms of its start, also at 99a809e (`keepsItsSetAndServesEachMemberAtOnceWhenAllNodesRestart`). Tentative output needs no primary. On real
processes, the new JVMs' event loops stall for up to 2 s while they load classes, and those rows are still late on a saturated machine.

## Limits

- A region whose set has moved away gets it back only after the new members have copied the retained history. A split before that leaves its
  sources without a member. Followers that accept live copies would remove the window.
- One node that is starved for 2 s while the others are not is replaced, like a paused one.
