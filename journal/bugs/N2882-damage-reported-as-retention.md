# N2882: damage was reported as the retention, and intact rows before it were not compared

Status: fixed

- **Found by** the operator tester and the tester of the record's fixes, a model.
- **Symptom.** `SELECT` said "no longer retained" for a table without a retention. `ingest` repaired three damaged entries ([U10](U10-sole-member-not-repaired.md)), but exited with 1 and 2,260 rows "not acknowledged".
- **Cause.** A member refuses trimmed and lost rows alike. The primary treated all rows before its last gap as trimmed, although it serves the intact ones. And while any gap remained, a repaired one still counted as lost.
- **Fix.** A resend is compared with any span that the log has whole. The intact spans are computed again when a gap is filled. The errors name both causes.
- **Test.** `DamagedSoleMemberTest.resendOfIntactRowsBeforeTheDamageIsCompared` and `.resendThatRepairsTheFirstOfTwoGapsIsAcknowledged`.
