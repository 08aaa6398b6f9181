# N20: a stale node served a purged query to a reader of its successor

Status: fixed

The tester of restores and access, a model, found it. A node that had missed `DROP QUERY q PURGE; CREATE QUERY q` continued an HTTP stream
with the old rows, and ended Java and Python subscriptions with "was dropped".

**Cause.** A cursor was only a timestamp, and clients took any other id for a newer query.

**Fix.** `RecordCursor` has the query's first id, and so have the HTTP event id and `from`. An older query in an unconfirmed catalog is
ignored, and the client turns to another node. Any other mismatch is an error. A bare timestamp still means whichever query has the name,
since a cut-off node must keep serving ([N246](N246-bare-timestamp-at-stale-node.md)).

**Test.** `RecordCursorTest.cursorWaitsAtANodeThatStillHasThePurgedQuery`.
