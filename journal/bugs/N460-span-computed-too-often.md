# N460: an overload computes a span more often than its budget allows

Status: open, narrowed. Four causes are fixed, but no rule bounds the count in general.

- **Found by** a developer, a model, with the consecutive seeds of [C4](C4-overload-exemptions.md).
- **Symptom.** A replica computes one span 4 or 5 times, against 3, as in `soak --overload 70` with the seeds 1, 101 and 110 (`PAUSE`) and 107 (`COLD_START`). The output is right.
  Each change of the schedule moved some seeds across the budget. [Fewer trees](../late-tentative-work.md) had narrowed it before.

| Cause, from a log of every step | Fix |
|---|---|
| One fault starts the trees of both heads. A stage ran the other head's if that arrived first. | A new tree of another head is a standby for up to a tenth of `max_delay` while the own chain's sender has its head's route but no tree yet. Standbys are selected when an offer arrives, not at the next update. |
| A head's replica offered its own tree as not viable until its own offer had come back to it. Each later stage then ran both. | That tree is viable from its start. |
| A consumer of several partitions asked for all trees if any replica of them had no route. After a pause all lack one for a moment. | It asks only if no chain has its route at all usable producers, and that has lasted a tenth of `max_delay`. |
| A source whose input is late now and then left up to three trailing lanes within a few seconds. They resumed together, each over the same input. | The oldest trailing lane begins its step first. Another waits, and drops a step that has not started, while a lane up to 5 s behind it with all of its input has a step. |

- **Failed attempts.** Each fix by itself passed some of the four seeds, which failed again after unrelated commits. Yielding without dropping a waiting step left seed 107 at 4, and so did a distance of 1.9 s.
- **Cost.** If failures have broken both chains, tentative output can begin up to 0.6 s later.
- **Remaining.** Input that returns in several parts still causes a revision for each. A tree also revises spans that the result has already made stable, since its head ends no lane by that frontier.
  `ChunkRunner` reports the warm-up of a later stage as output, unlike a head, so the count of staged queries is stricter than docs/simulation.md says. That was left as it is.
  Seed 110 still has 4 in this way. Of the eleven seeds 112 to 117 and 119 to 123, which were not used for the fixes, only 115 exceeds this budget; 114 exceeds `HEAP_GROWTH` by 2%, and 121 `LIVE_WAN` (N842).
  Seed 118 with `SLOW_CPU` has 2 to 4, depending on the schedule: a fused query forks twice within 20 ms.
- **Test.** `OverloadSimulationTest` with the seeds 1, 101 and 107. `OverloadKnownIssuesTest.pauseOfLongChainsRepeatsNoSpan` is expected to fail.
  The earlier expected failure, seed 115 with `COLD_START`, had come to fail only for N461. Of the seeds 110 to 129 with `COLD_START`, `PAUSE` and `SLOW_CPU` in turn, four compute a span 4 or 5 times: 115, 121, 124 and 125.

## WAN traffic of seed 2

`2, 70, DISK_STALL` was at 1.30 to 1.33 times the healthy traffic, against 1.3, with or without these changes. Replay reports were an eighth of the healthy traffic: two nodes called each other
four times a second, although one call informs both. The node with the larger name now omits a report that its peer has just requested.
