# N2113: After a power loss had cut a followed file, the agent failed at every start

Status: fixed

Found by the connectors tester, a model, on real processes. Each restart exited with CONFLICT.

**Cause.** The shorter file was compared with the committed spans again and again.

**Fix.** After a break, a file that contradicts the record is read once more with a lost span from the boundary on. Its committed spans are skipped, and the gap ends after its first later row. The cursor stores that span, so a restart continues.

**Costs.** The rows of the skipped spans go to the file of rejected rows.

**Tests.** `RotationTest.aFileThatHasLostCommittedRowsContinuesAfterAGap`.
