# N2063: After an unclean election, records that Kafka had were skipped

Status: fixed

Found by the connectors tester, a model, on real processes. About 1,000 of 3,200 rows were missing without a gap.

**Cause.** A restart sought the committed offset without a leader epoch, and the new log had other records before it.

**Fix.** A checkpoint has the end and the epoch of the last fetched batch, which Kafka validates at the start. After a truncation, the partition resumes at the divergence with a new origin, which leaves a gap. The epoch is in the metadata: as a field of the committed offset, it would make the client ignore the lower epochs of a topic that is created again.

**Costs.** The metadata has version 4, which earlier releases refuse. Records that Kafka loses before any agent has fetched them leave no trace.

**Tests.** `KafkaLossTest.theRecordsThatReplaceLostOnesAreReadAfterAGap`.
