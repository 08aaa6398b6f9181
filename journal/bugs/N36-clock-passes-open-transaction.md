# N36: `--max-lag` passed an open transaction

Status: fixed

Found by the connectors tester, a model. Up to 296 timely rows of another producer were late.

**Cause.** A consumer of committed records reports the last stable offset as the end.

**Fix.** `TopicProbe` asks for the high watermark.

**Costs and limits.** An open transaction holds the boundary until it ends.

**Tests.** `KafkaInputTest.theClockDoesNotPassARecordBehindAnOpenTransaction`.
