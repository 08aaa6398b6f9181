# N38: An added partition lost its first rows

Status: fixed

Found by the connectors tester, a model. 27 to 66 rows were late.

**Cause.** Partitions were listed every 5 s from cached metadata.

**Fix.** A boundary holds only after a later request has shown no new partition.

**Costs and limits.** A metadata request per boundary, at most 40 per second, and its round trip in latency.

**Tests.** `KafkaInputTest.theBoundaryDoesNotPassAnAddedPartition`.
