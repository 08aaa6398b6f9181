# N2862: A truncation was forgotten if the group lost its commits again

Status: fixed

A lead of the tester of the agent's fixes, a model, from reading. The test reproduces it. The lost row was in no gap.

**Cause.** A run replaced the machine's fetched ends as soon as the group had the truncation. It also validated only the later of the machine's and the group's end.

**Fix.** The state keeps the earlier ends of a partition, one per leader epoch, until its gap is acknowledged. A run validates each of them that is later than the group's, and the group's.

**Costs.** The optional field `earlier_ends_by_partition` in `fetch-ends-TOPIC_ID.v1.json`.

**Tests.** `KafkaLossTest.aTruncationIsRememberedUntilItsGapIsAcknowledged`.
