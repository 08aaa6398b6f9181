# N2: a new stream in a trimmed region destroyed a query's state

Status: fixed

**Found by** the history, dataflow and durability testers, all models. Every replica declared its state lost, and the record got a
permanent gap.

**Cause.** The channel to the new region opened at the stage's cursor, and its scan warmed up one lookback earlier. The region had
trimmed that span, in which no stream of the query existed.

**Fix.** A channel and its scan begin at the start of the region's first matching stream, which `FeedId.Scan` carries. The
consumer floor comes from the catalog's streams, so it holds before the log has the new one. A stream that adds a region to a
query starts no earlier than the trim limit.

**Cost.** The wire protocol is version 4.

**Tests.** `StreamMembershipTest.streamInATrimmedRegionKeepsTheOpenWindow`. The planted bug is now
`scan-reads-before-first-stream`.
