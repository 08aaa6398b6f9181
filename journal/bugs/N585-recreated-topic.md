# N585: An agent skipped the first records of a recreated topic

Status: fixed

The clients tester, a model, found it. The agent was paused meanwhile, and the record had 299 of 400 rows.

**Cause.** The old offset was valid in the new topic.

**Fix.** The request that confirms each boundary also compares the topic's id, and a change fails the command. Each committed offset has that id, so the next run ignores one that was committed to the new topic.

**Cost.** The metadata of an offset is 23 bytes longer, and cc10a336 cannot read it. `--exit-at-end` compares the id only at its start.

**Test.** `KafkaInputTest.aRecreatedTopicIsReadFromItsFirstRecord`.
