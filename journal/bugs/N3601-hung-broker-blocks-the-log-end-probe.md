# N3601: A hung broker blocked the log-end probe for 30 s

Status: fixed

- **Found by** the Kafka tester, a model, on real processes. It is a regression of the fix of [N3282](N3282-cut-off-follower-without-a-fetched-record.md), and no release had it. No row was lost.
- **Symptom.** One of three brokers was paused, and Kafka fenced it after 3 s. Some agents with `--max-lag` set no boundary for over 60 s, instead of 20 s.
- **Cause.** After a timeout, `LogEndProbe` replaces its consumer. The new one could start from the hung broker in `--brokers`, and then waited for `default.api.timeout.ms`. That counted as an outage.
- **Fix.** It starts only from the leaders that the same probe has just described, and waits at most 10 s for its first answer.
- **Remains.** The tester also saw `TopicConsumer.verifyRecords` wait 30 s in this fault, less often, and before the fix of N3282 too. That is unchanged.
- **Tests.** `KafkaSettingsTest` and `ReplicationMonitorTest.aPausedLeaderBlocksANewConsumerForAtMostTenSeconds`.
