# K36: a hot key or site delays other queries

Status: the delay of other queries is fixed; a query over the hot key is still late

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** 12 of 160 overload seeds exceeded a budget at cc10a336. In the test, one hot site delays the output over all sites. A filter beside it was 12 s late too, until
  the fixes of the status and of skipped spans.
- **Cause.** Queries shared the live capacity of a node without quotas.
- **Measured.** With a hot site for 60 s on two simulated cores, both are saturated throughout. The filter lags by up to 2.4 s from 70% load and 3.1 s from 90%;
  the other queries by 10 to 57 s. The model makes that site's rows expensive for every query, so it has no unrelated one. `hot-key` was not rerun on real processes.
- **Fix.** A saturated node [shares its cores](../isolation.md) among its queries. The rows of the hot key still wait for a core.
- **Test.** `OverloadLatenessTest.hotSiteDelaysNoOutput`, which is expected to fail.
