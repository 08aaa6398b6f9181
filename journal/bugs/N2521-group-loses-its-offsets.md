# N2521: A broker's power loss hid the loss of its records

Status: fixed

Found by the clients tester, a model, on real processes. 1,000 fetched rows were missing without a gap or, if they were committed, every later run failed with a conflict.

**Cause.** The only evidence for [N2063](N2063-truncated-partition.md) was in the group's offsets, which the broker lost with the records.

**Fix.** The agent also stores the end and leader epoch of its fetched records in its machine's state, and validates both. [N2861](N2861-loss-of-rows-just-sent.md) and [N2862](N2862-forgotten-truncation.md) extend this.

**Costs.** The state file `fetch-ends-TOPIC_ID.v1.json`. A run on another machine has only the group's evidence. Nothing shows the loss of records that no agent has fetched.

**Tests.** `KafkaLossTest.theRecordsBeforeATruncationAreSentAlsoIfTheGroupHasLostItsOffset`.
