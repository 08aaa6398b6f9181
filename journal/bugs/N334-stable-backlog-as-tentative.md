# N334: a resumed reader got its stable backlog as tentative rows

Status: fixed

The readers tester, a model, found it. `subscribe --changes` was paused in an outage, and resumed 1,600,000 stable rows later. They came as
tentative, and it failed with "over 1000000 tentative rows await correction". The fix of N101 caused it, so no release has it.

**Cause.** The whole last undelivered span overtook the correction, whatever its age.

**Fix.** Only a span with a recent origin overtakes, and only while the correction replaces tentative rows. The cost: live rows that are
already stable wait behind the backlog of a pause, as they do without an outage.

**Test.** `SlowReaderCorrectionTest.stableBacklogOfAPausedReaderIsNotDeliveredAsTentative`.
