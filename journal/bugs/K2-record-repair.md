# K2: A lost block of a replaced, dropped or failed version was not recomputed

Status: fixed

- **Found.** It was known from the project's docs. The recovery tester, a model, showed it: readers got 4,000 of 8,000 rows, although all input was retained.
- **Cause.** A recomputation was a new last version of the query, which only a running version can have.
- **Fix.** A repair is a temporary query with the version's plan and the lost span. It is in no record: the version's replicas fetch the span from it as from a peer,
  and then delete it. Running versions use it too. When a version releases its input, `RecordEndEntry` stores the end of its record, so that erased replicas know what
  they lack, and the number of its tables' streams.
- **Limit.** A span of a version that an earlier release stopped stays an error, since nothing tells which streams it read. See [N248](N248-repair-with-later-stream.md).
- **Rejected.** Inserting a version into the chain: subscribers rely on ascending ids, and if it failed, the intact output after the block would be lost too.
- **Tests.** `RecomputedRecordTest.lostRecordOfADroppedOrReplacedVersionIsRecomputed` and `StoppedRecordTest.damagedBlockOfAFailedQueryIsRecomputed`.
