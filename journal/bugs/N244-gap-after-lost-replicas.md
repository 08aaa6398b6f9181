# N244: A recomputed query skipped input that was still stored

Status: fixed

- **Found by** the tester of the operations fixes, a model: after `nodes remove --force` of both replicas, a subscriber got no stable output, and ended with "the record has a gap".
- **Cause.** The new version began at the table's trim limit. That limit advances during an outage, although the partitions keep the query's input.
- **Fix.** It begins at the first input that the ingest members report. If another partition has less, the new version is recomputed in turn.
- **Test.** `LostReplicaRecordTest.subscriberContinuesAfterAnOutageOfAllReplicasThatOutlastsTheRetention`.
