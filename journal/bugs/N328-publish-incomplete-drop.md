# N328: `publish` exited with 0 although a dropped query lacked the end of its record

Status: fixed

Found by a model that read the code. It was not reproduced on a cluster.

**Cause.** Any error that ended with "was dropped" counted as the end of the output, including that for an incomplete record.

**Fix.** Only "query NAME was dropped" does.

A query that failed before `DROP QUERY` still gave 0; see [N380](N380-drop-hides-failure.md).

**Test.** `KafkaPublisherTest`.
