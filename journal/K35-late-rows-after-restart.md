# K35: rows are late after restarts and in a one-way split

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** `bench faults` with the seeds 943099 and 968973 had latencies of up to 4.0 s, against 3 s.
- **Cause.** Not diagnosed. A restarted node runs slowly until its code is compiled, which the test assumes.
- **Fix.** Not attempted.
- **Test.** `OverloadLatenessTest.liveOutputMeetsItsBoundAfterARestartOfAllNodes`, which is expected to fail.
