# N328: `publish` exited with 0 after the drop of a failed query

Status: fixed

Found by a model that read the code. It was not reproduced on a cluster.

**Cause.** Any error that ended with "was dropped" counted as the end of the output, including that for an incomplete record.

**Fix.** Only "query NAME was dropped" does.

**Test.** `KafkaPublisherTest`.
