# N405: after a restore, a topic closes a hole that one partition does not cover

Status: fixed

**Found by** the operator tester, a model. After a reset of the group's offsets, the record had 100 of 120 acknowledged rows, with no warning. Conversely, a reset to a marker
before the hole left it open up to its first row.

**Cause.** A reset offset has no metadata, so the earliest row of any partition counted as the start of what the topic covers.

**Fix.** Such a partition is complete from its first marker, or from its first row plus `--max-disorder`. The topic covers the time from the latest of these. Before that, the
missing spans of a stream with a `restore_time` are not sent, and no offset is committed, since it would claim them for the next run.

**Limit.** Without a `restore_time` ([N138](N138-restored-pause.md)) the hole is still filled. It then looks like that of a first run that was killed, whose rows only the topic has.

**Tests.** `KafkaInputTest.aResetFillsALostSpanOnlyWhereEveryPartitionCoversIt` and `.aResetToMarkersBeforeALostSpanFillsIt`.
