# N583: A row that was late for one stream was rejected for another

Status: fixed

The clients tester, a model, found it. The record had 40 of 50 timely rows.

**Cause.** The digest of a rejection covered only the file's name, the line number and the text.

**Fix.** It also covers the row's stream, which does not depend on how a run selects its streams or spells its path.

**Test.** `RepeatedRejectionTest.aLateRowDoesNotRejectAnEqualLineOfAnotherStream`.
