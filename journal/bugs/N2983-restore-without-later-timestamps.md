# N2983: After a timestamp that was ahead, the gap of a restore began too late

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. 21 rows were missing outside any gap.

**Cause.** [N2824](N2824-restored-broker-reuses-its-epoch.md) took the first record with a later timestamp than all fetched ones for the start of the loss. Without one, it assumed the latest possible offset.

**Fix.** Timestamps no longer count. The machine's state has the fingerprint of the first fetched record of each of the last 4 leader epochs. A broker begins a new epoch when it starts, so an epoch
that it uses again begins with another record. The loss begins at the end of the last epoch whose first record is intact. If none is, the gap reaches from the group's offset to the first of them.

| Earlier attempt | Why it was not enough |
|---|---|
| Without a later timestamp, the gap begins at the group's offset | A restored log that is shorter than the fetched one looked like an exact truncation at its end. |
| Compare the current leader epoch with the fetched one (not built) | A restart after the restore looks like an election. |

**Costs.** The optional field `epoch_starts` in `fetch-ends-TOPIC_ID.v1.json`, up to 400 bytes per partition. Its `max_timestamp` is ignored.

**Tests.** `KafkaLossTest.theGapOfARestoreNeedsNoLaterTimestamps` and `.theGapOfARestoreNeedsNoLaterTimestampsInAShorterLog`.
