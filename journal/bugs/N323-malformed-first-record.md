# N323: A malformed first record failed every run with `set`

Status: fixed

Found by the client tester, a model. One record `test` at the start of a partition stopped the topic, despite `--on-error skip`.

**Cause.** The keys that `set` can read came from the first text record, even if it was no object. JSON Lines had the same mistake with a truncated first object.

**Fix.** Such a record is a bad row, and the first well-formed object supplies the keys.

**Test.** `KafkaInputTest.aMalformedFirstRecordDoesNotSupplyTheKeysOfSet`.
