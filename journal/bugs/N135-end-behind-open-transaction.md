# N135: `--exit-at-end` omitted records behind an open transaction

Status: fixed

Found by the client tester, a model. The stream was closed with 10 of 100 rows.

**Cause.** The cause of N36, in another call.

**Fix.** The end is the high watermark.

**Costs and limits.** The command waits for the transaction.

**Tests.** `KafkaInputTest.theEndOfTheTopicIncludesARecordBehindAnOpenTransaction`.
