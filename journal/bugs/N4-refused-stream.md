# N4: a refused stream hid later streams

Status: fixed

**Found by** the history, durability and recovery testers, all models. After two concurrent statements for one name, up to 14 of
16 queries lacked the rows of later sites.

**Cause.** The refused stream stayed in its log. A member counted as current if its log had as many streams as the consumer knew,
so it gave stable output before it had logged a new one.

**Fix.** A member is current once its log has the definition of each stream that the catalog lists for the scan. A refused
statement logs no stream (N3). The status of a stream comes only from its own region.

**Tests.** `StreamMembershipTest.refusedStreamHidesNoLaterStream` and `UnlistedStreamTest`. `soak --streams` finds the planted bug
`unlogged-stream-is-ignored`.
