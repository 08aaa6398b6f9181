# N27: Log rotation deleted spooled rows

Status: fixed

Found by the connectors tester, a model. 401 of 2,000 rows were missing after a rotation and the advised restart.

**Cause.** Every input error discarded the held rows.

**Fix.** No error discards them (see K6). The old file is also read until its successor has content, since a writer reopens its
log late.

**Tests.** `SpooledRowsTest.aRotationKeepsTheSpooledRowsAndTheEndOfTheOldFile`.
