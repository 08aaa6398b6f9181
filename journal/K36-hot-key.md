# K36: a hot key or site delays other queries

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** 12 of 160 overload seeds exceeded a budget at cc10a336. In the test, one hot site delays the output over all sites. A filter beside it was 12 s late too, until
  the fixes of the status and of skipped spans.
- **Cause.** Queries share the live capacity of a node without quotas.
- **Fix.** Not attempted.
- **Test.** `OverloadLatenessTest.hotSiteDelaysNoOutput`, which is expected to fail.
