# N2522: After a truncation, the agent skipped the records that had survived it

Status: fixed

Found by the clients tester, a model, on real processes. Kafka lost 50 records, and the agent abandoned 5,202, of which no file had 5,101. It came with the fix of N2063.

**Cause.** The partition began anew at the truncation, also if its committed offset was earlier.

**Fix.** It resumes at the committed offset, and reports a loss at the truncation, as a socket does at a reset. The gap begins at that partition's boundary there. The offsets keep the truncation, and stay before it, until the gap is acknowledged. Committed spans within a gap are not sent again.

**Costs.** The metadata of the offsets has the open truncations.

**Tests.** `KafkaLossTest.theRecordsBeforeATruncationAreSentAlsoIfTheGroupHasLostItsOffset`, and the truncated topic of `AgentFaultTest`.
