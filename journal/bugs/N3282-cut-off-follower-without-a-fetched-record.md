# N3282: A cut-off follower makes rows late in a partition without a fetched record

Status: open

- **Found by** the Kafka tester, a model, on real processes. With `--max-lag 2s`, a follower is cut off from its leader, and a producer then begins to send. About 300 rows are late: in an empty topic, and in a quiet one after the agent has moved to another machine. They are bad rows, and stay in Kafka.
- **Cause.** A leader reports no offset for the maximum timestamp both if that record is not replicated and if the log is empty. `ReplicationMonitor` told these apart only by a record that this machine had fetched.
- **Fix, for a quiet partition.** An earlier answer with an offset is the same evidence. It costs a request per probe in a replicated topic without a fetched record.
- **What remains.** A partition for which the run has neither, such as an empty one. That needs `DescribeProducers`, which lists only idempotent producers, or `DescribeLogDirs`, which needs a permission on the cluster.
- **Tests.** `ReplicationMonitorTest.anUnreplicatedRecordStallsAQuietPartition` fails without the fix. `.anUnreplicatedRecordStallsAnEmptyPartition` is expected to fail.
