# N2900: `correcting` in the middle of a stall

Status: fixed

- **Found by** the lead developer, a model, with soak seeds 96001306 and 96001966. It is also seed 94001230 of [N992](N992-wrong-state-in-overlapping-faults.md).
- **Symptom.** All sources are silent, and the state has become `stalled`. It changes to `correcting` for some 100 ms when a replica restarts or its link returns.
- **Cause.** Such a replica reports no stall at first. The subscriber then took delayed output from before the stall as a sign that input arrives.
- **Fix.** A stall discards that evidence, so only later output or a later origin ends it.
- **Test.** `StallDetectorTest.replicaThatReturnsWithoutNewInputEndsNoStall`. The three seeds pass with this change and an unchanged schedule.
