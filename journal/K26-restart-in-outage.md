# K26: A restart fails, or reads nothing in an outage

Status: open

Known from the project's journal, docs and tests. A row beyond `--max-lag` made the restart fail with a conflict. A restart in an
outage reads nothing.

**Cause.** The clock's rejections were not stored, and the table's definition comes from a node.

**Fix.** The digests of N31 end the conflict on the same machine. A bad line still ends `--follow` at each restart, as `--on-error
fail` demands, but no longer loses a row.

**Still open.** Reading without a node needs a stored definition of the table, which was not attempted. The digests do not move to
another machine.

**Tests.** `SpooledRowsTest.aRowThatTheClockHasRejectedIsRejectedAgain`,
`SourceOutageTest.anAgentThatRestartsWithoutANodeListens`, which is expected to fail.
