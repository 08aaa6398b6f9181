# N992: A wrong state during overlapping faults

Status: open, narrowed

**Found** by the soak. Only the last is traced, and they may have different causes. A change of schedule changes which seeds fail.

| `soak SEED 1` | Commit | Violation |
|---|---|---|
| 10275 | b56fd92d | `correcting` 3 s after the last input became unreachable. Its steps have one row, and its link is saturated. |
| 50429 | a70f39b5 | `stalled` on stage 1 although a site is reachable, with late rows |
| 50641 | a70f39b5 | `tentative` 3 s after the last input became unreachable |
| 94001230 | 4bbb672e | `correcting` 3 s after its only source fell silent, just after a replica crashed. It was [N2900](N2900-stall-ends-without-new-input.md), and passes now. |

The first resembles [N2901](N2901-stalled-on-a-saturated-link.md), and the third N2900. Their schedules have changed, so neither could be confirmed. No current seed shows the second, so it has no test.

At 0589e9ef, seed 98100036 is `correcting` 1.2 s after the last input became unreachable. It is not traced, and is the expected failure `WrongStatusSimulationTest.queryWithoutReachableInputIsStalledDuringOverlappingFaults`.
