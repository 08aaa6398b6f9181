# N2142: Retention overtook a SELECT that named no time

Status: fixed

Found by the SELECT tester, a model. A live record that was read after a slow subquery gave `not_found` in a third of the statements.

**Cause.** The first retained time was fixed once, and nothing kept the replicas from trimming beyond it.

**Fix.** A read without a lower bound leases the record, as a subscriber does, and then asks for the first retained time. The lease lasts until the statement ends. A replica reports the start after any trim that it has decided
but not yet synced, since no lease can take that back.

**Cost.** Two more round trips for such a read of a record with a `retention`. A record is not trimmed while such statements overlap without a pause.

**Tests.** `SelectProcessTest.retentionDoesNotOvertakeAnOpenCursor` and `PendingTrimTest`.
