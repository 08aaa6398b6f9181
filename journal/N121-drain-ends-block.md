# N121: Empty input ended an incomplete block

Status: open

Found by the client tester, a model. The record had 50 of a block's 100 rows.

**Cause.** The end of the empty input counted as the end of the interrupted one.

**Fix.** A spool notes that its input has markers. Empty input then keeps its held rows, unless it has `--until` or `--close`.
Without markers, the end of an input is the only sign of completeness, so empty input still sends all rows.

**Open.** The loss is fixed, but `ingest TABLE < /dev/null` is promised to send every spooled row. A segment declares its span
complete, so a part of a block cannot be sent without refusing the rest. `AgentRestartTest.emptyInputSendsTheRowsOfAnIncompleteBlock`
is expected to fail.

**Tests.** `SpooledRowsTest.emptyInputDoesNotEndTheBlockOfAnEarlierRun`.
