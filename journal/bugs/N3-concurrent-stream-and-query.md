# N3: a query that was created during CREATE STREAM never read the stream

Status: fixed

**Found by** the history, dataflow, durability and recovery testers, all models. Stable output lacked acknowledged rows, and
replicas differed after a restart. A statement that had timed out did the same.

**Cause.** A stream beside an unclosed sibling was logged first, and listed later without a new membership version. A query that
was created between the two opened no channel to its region.

**Fix.** That path is deleted. Every stream of a table that a query reads is created by the transaction that resolves a fence.
Only the stream's own partition is fenced if that limits every matching scan, so the statement still succeeds while another region
is cut off. A stream without rows that only a stored log has is closed, and its name can be created again.

**Failed attempt.** With fences dated at the partition's latest time, a stream could no longer start at a lagging sibling's
frontier. They are now dated at the smallest frontier.

**Cost.** Each such statement makes the table's queries reconnect to their scans. Before, only a statement that needed a fence did.
At first they also discarded their spools and tentative lanes ([K33](K33-late-rows.md)).

**Tests.** `StreamMembershipTest.queryReadsAStreamThatIsCreatedConcurrently` and `UnlistedStreamTest`. `soak --streams` finds the
planted bug `stream-without-membership-version`.
