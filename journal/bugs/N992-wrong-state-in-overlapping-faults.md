# N992: A wrong state during overlapping faults

Status: fixed for every seed that still showed it. Three earlier ones were never traced, and their schedules have changed.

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
| 102004540 | a60d0555 | `tentative` for 1.8 s in the middle of a stall, after a member's pause | A repeated report |
| 102004981 | a60d0555 | `stalled` 0.6 s late, after a split has healed | A postponed deadline |
| 102002825 | a60d0555 | `tentative` 3.1 s after a source with a delay of 1.9 s fell silent | The check |

**No timeout before the first output.** The source died just before the query's start, and a slow node delayed the replicas' report by 1 s. The subscriber's own timeout counted only from the origin of
output. It now also counts from the newest input that the replicas have announced. That requires that the subscription would get their next segment:
one that begins later gets neither output nor announcements from a healthy query.
The replicas must also report a backlog. A first version lacked that condition, and gave a false `stalled` in 3 of 450 seeds: before a query's start, an earlier stage can have output that the later one does not read,
and then announces nothing (`queryThatAwaitsItsStartIsNotStalled`).
The test is `WrongStatusSimulationTest.queryWithoutReachableInputIsStalledDuringOverlappingFaults`.

**Resent input.** The silent source lost a connection, and sent its uncommitted spans again, with a new origin. A restarted replica repeated their output, which restarted the timeout although it reported a stall.
Against such a report, a tentative segment now counts only if it changes the output. The test is `StallDetectorTest.repeatedOutputWithANewOriginDoesNotPostponeAStall`.

**A repeated report.** A source connected to a member while that was paused. The member read its segments on resuming, before any round trip, so it took their origin for the present, and reported them as live.
The readers had had them from other members, but forgot a span after 5 s. `LiveSpans` now remembers it for as long as its rows are needed.
The tests are `LiveSpansTest` and `inputThatAPausedMemberReportsAgainEndsNoStall`. From reading, a span that no other member has reported can still get such an origin; it is then new input.

**A postponed deadline.** After an outage, a reader raises the origins of older spans by up to half a deadline, so that returning partitions cause one fork. The replica passed that on, with its output and as the origin of its newest input.
Both are now limited to the true origin of its newest input. The test is `deadlineThatAnOutageHasPostponedDoesNotPostponeAStall`.

**The check, on a slow link.** In 102002825, the source's last input reached the nodes 1.2 s before the sample, so the state was right. `Stall` counted from the moment of sending. The test is `inputOnASlowLinkPostponesAStall`.

**The check, after a restart.** In all three seeds, the restarted source or node had delivered new input, so the state was right. `Stall` counted a process only from the second sample after its start.
See the [review of checks](../review-of-checks.md). The test is `stallEndsAsSoonAsAProcessHasRestarted`.
