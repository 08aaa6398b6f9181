# N3282: A cut-off follower makes rows late in a partition without a fetched record

Status: fixed

- **Found by** the Kafka tester, a model, on real processes. With `--max-lag 2s`, a follower is cut off from its leader, and a producer then begins to send. About 300 rows are late: in an empty topic, and in a quiet one after the agent has moved to another machine. They are bad rows, and stay in Kafka.
- **Cause.** A leader reports no offset for the maximum timestamp both if that record is not replicated and if the log is empty. `ReplicationMonitor` told these apart only by a record that this machine had fetched.
- **Fix.** The agent compares the log end offset with the high watermark. A leader returns that offset as the end of its current epoch (`LeaderEpochFileCache.endOffsetFor` in Kafka's source), which needs only the operation `Describe`.
  A consumer with a reset policy requests it to validate a seek beyond the end, and moves there (`LogEndProbe`). The guess from the maximum timestamp is deleted, with its conditions: an earlier record, the latest timestamp, two in-sync replicas and at most 2 minutes.
  A partition whose log end is beyond an unchanged high watermark gets no boundary from that probe, and a second such probe counts as an outage.
- **Earlier attempt.** An earlier answer with an offset for the maximum timestamp covered a quiet partition, but not an empty one.
- **Costs.** One more consumer for a replicated topic. A healthy partition misses one boundary, 200 ms plus a probe, if its first record after a pause is being replicated during the probe. A leader that stops during a probe holds it for up to 5 s, or 10 s more with a new consumer ([N3601](N3601-hung-broker-blocks-the-log-end-probe.md)).
- **Checked** once with the tester's script, on three real brokers. The former agent lost 371 rows of the empty topic. The new one lost none there, and none after the move.
- **Tests.** `ReplicationMonitorTest`, whose `anUnreplicatedRecordStallsAnEmptyPartition` was the expected failure, and `KafkaFollowerTest.theClockDoesNotPassARecordThatWaitsForAFollowerWhichAnswers` on real brokers.
