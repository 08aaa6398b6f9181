# N3001: beside a temporal join, a successor's windows lack their earlier input

Status: fixed

- **Found by** the runtime tester, a model. It was a regression from the fix of [N840](N840-history-of-a-requested-tree.md), and was never released.
- **Symptom.** While a fragment is unreachable, a `HOP` over a temporal join counted 1 row instead of 300, and the label named no site.
- **Cause.** The successor read what a query that started at the live input would. But a start omits the windows that are open, so it needs none of their input.
- **Fix.** It reads what a query that started one `startDuration` earlier would, whose result from there on equals that of any earlier start. A plan with windows from a release that did not store that duration reads all input.
- **Test.** `LongLookbackTest.otherPartitionsGetTheOpenWindowsOfATemporalJoinWhileAFragmentIsUnreachable`.
