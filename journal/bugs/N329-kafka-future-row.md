# N329: A Kafka restart on another machine admitted a rejected future row

Status: fixed

Found by the storage tester, a model. The row advanced the boundary by a minute, and 139 of 312 valid rows were late.

**Cause.** Its rejection was stored only on the first machine, and the clock had advanced by the replay.

**Fix.** `FutureRecords` keeps ranges of offsets with the earliest rejected time in each. They are committed with the offset before the boundary advances.

**Limit.** The metadata holds the last 16 uncommitted ranges. A range ends when the valid rows reach its time, which takes about `max_clock_skew`.

**Test.** `KafkaInputTest.aRestartOnAnotherMachineRejectsTheRowThatWasAheadOfTheClock`.
