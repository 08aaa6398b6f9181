# N252: A drop during a split delayed the queries of healthy regions

Status: fixed

- **Found by** the history tester, a model: an unrelated query had no stable output for 10 s, again and again.
- **Cause.** The remote member of a cut-off partition answered the probe, so the voters began a fence that could not commit.
- **Fix.** Only a primary that can commit answers the probe.
- **Test.** `UnfinishedVersionTest.dropDuringASplitDelaysNoQueryOfAHealthyRegion`.
