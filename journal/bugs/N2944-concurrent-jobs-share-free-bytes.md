# N2944: concurrent replay jobs each get all free bytes

Status: fixed

- **Found by** the tester of the heap budget, a model, by reading. It was not reproduced on real processes.
- **Cause.** Each step of a job computed its free bytes when it began, and entered the budget when it ended.
- **Fix.** A task allocates in the node's account as it goes, so the steps of all jobs see each other.
- **Ruled out.** `RunningTask.stageState` is counted: as the state that it encodes until that is dropped, and then in the job's outbox.
- **Remaining.** The state of one task is still measured after its step. The quota of a lane bounds it, and a step with large copies is refused.
- **Test.** `JobStepTest`. It uses the new interface, so it was not run against the old code.
