# N2861: A broker that failed together with the agent hid the loss of its last records

Status: fixed

A lead of the clients tester, a model, from reading. The test reproduces it.

**Cause.** The fetched offsets of [N2521](N2521-group-loses-its-offsets.md) were stored once per second, and not while a commit was pending. So the cluster could have rows of which no evidence remained, and the next run left no gap. A commit that times out at a truncation was already covered, since the ends were stored before it.

**Fix.** The machine's state gets the fetched ends before each step is sent, and before each commit. A running agent also fails at a record of a later leader among the offsets that it has fetched before, which the consumer does not check while it reads them again.

**Costs.** One sync per step with new records, up to 20 per second for live input, before its rows are sent.

**Tests.** `KafkaLossTest.theLossOfARowThatWasJustSentIsNoticed` and `PartitionReaderTest.aRecordOfALaterLeaderAmongTheFetchedOffsetsIsALoss`.
