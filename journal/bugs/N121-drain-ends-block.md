# N121: Empty input ended an incomplete block

Status: documented

Found by the client tester, a model. The record had 50 of a block's 100 rows.

**Cause.** The end of the empty input counted as the end of the interrupted one.

**Fix.** A spool notes that its input has markers. Empty input then keeps its held rows, unless it has `--until` or `--close`.
Without markers, the end of an input is the only sign of completeness, so empty input still sends all rows.

**Open, and no fix is possible.** The loss is fixed, but `ingest TABLE < /dev/null` is promised to send every spooled row. Let the spool
hold a row at time 4 of a block that began at 2. Either the block has no more rows, or its producer will continue with a row at 3.
The empty run sees the same in both cases. The stable record is in time order and never changes, so once it has the row at 4, it cannot
take the row at 3. Sending thus breaks the promise that a producer may continue, and loses a row; keeping only delays one. Storing the rows
in the cluster without a boundary would not put them in the record either. `--until` supplies the missing fact. `AgentRestartTest.emptyInputSendsTheRowsOfAnIncompleteBlock`
is expected to fail.

**Tests.** `SpooledRowsTest.emptyInputDoesNotEndTheBlockOfAnEarlierRun`.

**Closed.** The manual states it as the meaning of `--marker`. Its test now asserts the documented behaviour.
