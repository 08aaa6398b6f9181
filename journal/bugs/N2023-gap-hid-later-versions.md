# N2023: A gap in a record hid all later versions from SELECT

Status: fixed

Found by the SELECT tester, a model. After `CREATE OR REPLACE QUERY ... WITH (start = ...)` of a failed query, the latest row was the last one before the failure.

**Cause.** The end of the first unfinished version was the frontier of the record, also if that version had stopped for good.

**Fix.** A SELECT that needs the gap fails with `not_found` and its span, as a subscriber does.

**Tests.** `SelectProcessTest.gapBeforeTheRunningVersionIsRefused`.
