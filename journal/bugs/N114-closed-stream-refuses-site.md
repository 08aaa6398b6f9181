# N114: Closing a stream refused the backlog of its site

Status: fixed

Found by the client tester, a model. 458 of 919 rows of an open stream were lost.

**Cause.** A row of the closed stream refused the shared segment.

**Fix.** For a source with a pause handler, the primary omits such rows as it does abandoned ones, if the segment has an open
stream.

**Tests.** `SpooledRowsTest.closingOneStreamDoesNotRefuseTheRowsOfAnother`.
