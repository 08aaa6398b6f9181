# N3002: a new subscription that reaches no replica is `stable`

Status: fixed

- **Found by** the runtime tester, a model. It is a remainder of [U17](U17-stable-while-behind.md), and 322e186d has it too.
- **Symptom.** With `max_delay = '10s'` and both replicas dead, a new subscription said `stable` for 10 s. Each HTTP reconnection is a new subscription.
  So did one whose replica answered that it was stalled, unless every replica blamed the sources.
- **Cause.** A status is due after 0.9 s without an event, and the initial state is `stable`. Without an answer, only the timeout of `max_delay` changed it.
- **Partial attempt.** A timeout of 3 s before the first answer still left three wrong statuses.
- **Fix.** Until it has delivered live output, a subscription is `stable` only while a replica answers and reports no stall. Otherwise its first status is `correcting`, and `stalled` follows within 3 s.
- **Cost.** The first status is also `correcting` if the replicas answer later than 0.9 s, as on long links or just after `CREATE QUERY`.
- **Tests.** `UnknownInputTest.newSubscriptionWithoutAReplicaIsNeverStable` and `newSubscriptionWhoseOnlyReachableReplicaIsStalledIsNeverStable`.
