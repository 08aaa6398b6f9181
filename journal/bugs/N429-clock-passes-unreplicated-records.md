# N429: `--max-lag` passed records that waited for a killed follower

Status: fixed

Found by the operator tester, a model. The record lacked 68 and 85 of 500 rows.

**Cause.** The high watermark stands still until a dead follower leaves the in-sync replicas, while the leader answers.

**Fix.** The clock applies only if every in-sync follower answers too, and each partition has `min.insync.replicas`. Any other time counts as an outage.

**Failed attempt.** `describeProducers` with the id of the dead broker did not fail, and 34 rows were still lost. `describeFeatures` does.

**Cost.** Two further round trips to Kafka every 200 ms. A follower that the agent cannot reach stops the clock.

**Remainder.** A follower that answers the agent but cannot fetch from its leader is part of [N37](N37-clock-after-broker-restart.md).

**Test.** `KafkaFollowerTest`.
