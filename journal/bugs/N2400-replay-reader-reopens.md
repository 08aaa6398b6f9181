# N2400: a head opens and closes its replay reader for ever

Status: fixed

- **Found by** `LifecycleSimulationTest` with seed 6, after an unrelated change of the schedule.
- **Symptom.** The heads of a replaced `HOP` version stay 2 s before its boundary, so the record never continues.
- **Cause.** The fix of N2301 closes a reader without a job once the lane is within the open windows. The rule for opening one lacked that condition.
  While the committed frontier stood still and live input was far ahead, each update opened a reader instead of running the step, and the next closed it.
- **Fix.** Both rules have the condition.
- **Test.** `LifecycleSimulationTest` with seed 6.
