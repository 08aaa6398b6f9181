# N2920: about 20 nearly empty steps precede a timestamp with many rows

Status: fixed

- **Found by** a developer, a model, in the late seeds of [N2131](N2131-failing-soak-seeds.md).
- **Symptom.** A correction was slower than its input if the rows of single timestamps exceeded a step. With the default sizes that needs over 16,384 rows at one time.
- **Cause.** `StepPlanner` ends a step at the most aligned time up to which it may go. Before such a timestamp that bound is the same for the next step, so each one only halved the distance to it.
  Every step of a fetch costs the member a background task and a thread switch.
- **Fix.** A step ends at the bound if the next one could not pass it. All readers find the same bound, so their steps still meet.
- **Cost.** None.
- **Test.** `StepPlannerTest`: 3 steps instead of 17. Seed 10161 of `LatenessSimulationTest` was expected to fail, and now passes.
