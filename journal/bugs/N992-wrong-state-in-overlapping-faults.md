# N992: A wrong state during overlapping faults

Status: open for the seeds 102002825 and 102004540, which are not diagnosed. They stay `tentative` without reachable input. `WrongStatusSimulationTest` has the first as an expected failure.

**Found** by the soak. A change of schedule changes which seeds fail.

| `soak SEED 1` | Commit | Violation | Cause |
|---|---|---|---|
| 10275 | b56fd92d | `correcting` 3 s after the last input became unreachable, on a saturated link | It resembles [N2901](N2901-stalled-on-a-saturated-link.md). Its schedule has changed. |
| 50429 | a70f39b5 | `stalled` on stage 1 although a site is reachable, with late rows | Not traced. No current seed shows it. |
| 50641 | a70f39b5 | `tentative` 3 s after the last input became unreachable | It resembles N2900 and the fault of the check. Its schedule has changed. |
| 94001230 | 4bbb672e | `correcting` 3 s after its only source fell silent | [N2900](N2900-stall-ends-without-new-input.md) |
| 98100036 | a600b865 | `correcting` 1.2 s after the only source died, with `max_delay = '1s'` | No timeout before the first output |
| 99190144 | 82f2c00e | `tentative` 3.1 s after the only reachable source fell silent | Resent input |
| 98102115, 98103015, 98104348 | a600b865 | Not `stalled` at one sample, 20 to 100 ms after a restart | The check |

**No timeout before the first output.** The source died just before the query's start, and a slow node delayed the replicas' report by 1 s. The subscriber's own timeout counted only from the origin of
output. It now also counts from the newest input that the replicas have announced. That requires that the subscription would get their next segment:
one that begins later gets neither output nor announcements from a healthy query.
The replicas must also report a backlog. A first version lacked that condition, and gave a false `stalled` in 3 of 450 seeds: before a query's start, an earlier stage can have output that the later one does not read,
and then announces nothing (`queryThatAwaitsItsStartIsNotStalled`).
The test is `WrongStatusSimulationTest.queryWithoutReachableInputIsStalledDuringOverlappingFaults`.

**Resent input.** The silent source lost a connection, and sent its uncommitted spans again, with a new origin. A restarted replica repeated their output, which restarted the timeout although it reported a stall.
Against such a report, a tentative segment now counts only if it changes the output. The test is `StallDetectorTest.repeatedOutputWithANewOriginDoesNotPostponeAStall`.

**The check.** In all three seeds, the restarted source or node had delivered new input, so the state was right. `Stall` counted a process only from the second sample after its start.
See the [review of checks](../review-of-checks.md). The test is `stallEndsAsSoonAsAProcessHasRestarted`.
