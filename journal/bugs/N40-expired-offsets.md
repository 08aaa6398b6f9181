# N40: Expired offsets hid deleted records

Status: fixed

Found by the connectors tester, a model. The command exited with 0 and declared the span of 100 rows empty.

**Cause.** Expired offsets look like a new group.

**Fix.** Without an offset, a partition that has deleted records fails the command if a stream has had input, unless it has
`--resume`.

**Costs and limits.** A new group on such a topic needs `--resume` once.

**Tests.** `KafkaInputTest.expiredOffsetsWithDeletedRecordsNeedResume`.
