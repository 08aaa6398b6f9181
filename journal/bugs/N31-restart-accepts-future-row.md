# N31: A restart accepted a row that was ahead of the clock

Status: fixed

Found by the connectors tester, a model. The second reading accepted it, which made about 350 valid rows late.

**Cause.** The rejection depended on the clock and was not stored.

**Fix.** `ClockSkewFilter` syncs a digest of the file name, line and text of each such record, and later runs reject it again.
Rows that were late for `--max-lag` are treated alike.

**Costs and limits.** A sync per chunk with such a row, and 37 bytes per row for the life of the table. The digests are local to a
machine.

**Tests.** `SpooledRowsTest.aRowThatTheClockHasRejectedIsRejectedAgain`.
