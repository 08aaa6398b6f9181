# N2046: `sync()` returned for 700,000 rows that were discarded

Status: fixed

- **Found by** the client tester, a model: the stream then had a hole.
- **Cause.** A segment that was too large, or that the disk refused, failed only its future. `StreamWriter` discarded the rows.
- **Fix.** `sync()` throws such a failure, as `flush()` does a refusal. `StreamWriter` divides a span of over 8 MiB, and throws without a change if one timestamp exceeds a segment.
- **Test.** `AustralisClientTest.syncThrowsForASegmentThatIsNotInTheSpool`, `aWriterDividesALargeSpanAndRefusesOneLargeTimestamp`.
