# K36: a hot key or site delays other queries

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** 12 of 160 overload seeds exceeded a budget at cc10a336. In the test, a cheap query is 12 s late.
- **Cause.** Queries share the live capacity of a node without quotas.
- **Fix.** Not attempted.
- **Test.** `OverloadLatenessTest.hotKeyDelaysNoCheapQuery`, which is expected to fail.
