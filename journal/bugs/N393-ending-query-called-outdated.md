# N393: A query was called outdated while it was ending

Status: fixed

- **Found by** one failure of `ReleasedDataTest` under load. The cause is from reading.
- **Cause.** The plan check ran after the first stage had reached the end of its closed streams, and before the last one had. It took that for a stage that an earlier release had ended alone.
- **Fix.** That needs another stage that still reads a scan.
- **Test.** `OutdatedPlanTest.stageThatEndsJustBeforeItsConsumersHasNotEndedAlone`.
