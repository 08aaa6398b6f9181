# N2131: about 2% of the soak's seeds fail

Status: open

- **Found by** a tester, a model. At 322e186d, 14 of 600 seeds failed, none on safety. The schedules have changed since, so those seeds name other runs, and none was diagnosed.
- **At c852ee72,** 8 of 400 seeds from 91000000 fail. 91000049 has a wrong status. 91000078, 91000167, 91000229, 91000313, 91000343, 91000370 and 91000390 are late. None is diagnosed.
- **Related, and not examined:** U18, a `stable` status 3 s after a source became unreachable, on an earlier runtime; and a live row that never arrived in seed 61754 of 38feb5bf.
- **Test.** `LatenessSimulationTest` has one late seed (K33). `WrongStatusSimulationTest` has one with a wrong status (N992).

## Causes at 341cd51f

22 of 1,500 seeds from 94000000 failed, none on safety. Those with steps of 1 to 7 rows ran again with steps of the default size and all other draws unchanged.

| Seeds | Cause |
|---|---|
| 13, and 93000133 and 93000177 | **They pass with default steps.** A simulated background step takes about 10 ms whatever its size. If one timestamp has more rows than a step, about 20 empty steps halve the distance to it, so such a correction is slower than its input. |
| 94000655, 94000735, and 91000049 | A stream was absent from one of two scans of its table (N2565). |
| 94001171 | A replica returned from a split just as its peer paused. It reached one region 0.5 s after the other, and its correction brought the missing rows 0.1 s late. |
| 94000026, and 93000215 | Read, not traced: rebooted ingest members wait for a catalog majority, which the guarantees allow and `Isolation` does not. |
| 94001230 | `correcting` instead of `stalled`, beside a silent source and a crash of its replica (N992). Not traced. |
| 94000278, 94000342, 94000609, 94001033 | Late rows during overlapping or one-way faults. Not traced. |

## Causes at 929fd099

29 of 2,000 seeds from 96000000 failed: 26 late, and 3 with a wrong status. 26 of them draw steps of 1 to 7 rows, against 16,384 by default. The table has the last four digits.

| Seeds | Cause | Outcome |
|---|---|---|
| 0074, 0169, 0372, 0408, 0509, 0680, 0691, 0706, 0759, 1087, 1306, 1654 | Nearly empty steps before a timestamp that exceeds a step | They pass with the fix of [N2920](N2920-empty-steps-before-a-dense-timestamp.md). It also shifts the schedule, which alone may explain a narrow miss. |
| 0099, 0154, 0257, 0364, 0504, 0550, 1132, 1144, 1329, 1460, 1612, 1755, 1777 | A fetch answers one step per background task, which takes about 10 ms in the simulation whatever its size. So these nodes replay about 100 rows per second, as if they lacked cores. | They still fail, and pass with steps of the default size and all other draws unchanged. The soak's timing was not changed. |
| 1539 | A requested tree began at the time of a source whose clock was ahead | Fixed as [N2923](N2923-requested-tree-starts-ahead.md) |
| 1099 | Such a source made a tree count as late | Fixed as [N2924](N2924-source-ahead-makes-a-tree-late.md) |
| 1963 | One head is cut off at the instant at which the other returns. That one's tree lacks 100 ms of a region's input from just before, which only the correction supplies, 3 s late. | Open. Why no lane fetches that span was not traced. `LatenessSimulationTest` has this seed as its expected failure. |
| 1966 | `correcting` instead of `stalled` ([N992](N992-wrong-state-in-overlapping-faults.md)) | Not traced |
