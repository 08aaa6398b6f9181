# N39: An agent dropped the rows of a later stream

Status: fixed

Found by the connectors tester, a model. 52 rows were skipped as belonging to no stream.

**Cause.** The streams were read once.

**Fix.** An unknown stream makes `IngestTarget` describe the table again, after the row was read.

**Costs and limits.** Up to two calls per chunk with such a row.

**Tests.** `KafkaInputTest.aStreamThatIsCreatedDuringTheRunIsAccepted`.
