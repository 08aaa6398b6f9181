# N2087: readers that stopped reading made their node exit

Status: fixed

- **Found by** the stress tester, a model. The node exited at the 52nd idle client of a record with results of 4 MB.
- **Cause.** Each subscription's feed kept its newest segment and its last block, of up to 4 MiB each.
- **Fix.** A segment above 128 KiB goes to the feed's file at once, and the block cache is [soft](N2086-read-block-retained.md). A feed now holds under 200 KiB of stable rows strongly.
- **Cost.** Such a segment is written to the spool even if its reader keeps up.
- **Test.** `FeedMemoryTest.idleFeedDoesNotRetainALargeNewestSegment`.
