# N275: `publish` waited forever for a cancelled reassignment

Status: fixed

Suspected by a model that read the code, and reproduced with a mock of Kafka.

**Cause.** `TopicDurability.waitForReplicas` waited for brokers that were no longer replicas of the state topic.

**Fix.** If the metadata lacks a requested replica for 3 s, `publish` reports that and starts over. It still waits without a limit for a reassignment
that is in progress, since it must not publish with a less durable state.

**Test.** `TopicDurabilityTest`.
