# N3002: a new subscription that reaches no replica is `stable`

Status: open, narrowed

- **Found by** the runtime tester, a model. It is a remainder of [U17](U17-stable-while-behind.md), and 322e186d has it too.
- **Symptom.** With `max_delay = '10s'` and both replicas dead, a new subscription said `stable` for 10 s. Each HTTP reconnection is a new subscription.
- **Cause.** A status is due after 0.9 s without an event, and the initial state is `stable`. Without an answer, only the timeout of `max_delay` changed it.
- **Partial fix.** That timeout is at most 3 s while a subscription has had no answer.
- **Remaining.** It says `stable` up to three times before that. Saying `correcting` at the first status would also do so on long links and for a query that has just been created, whose replicas answer later than 0.9 s. That was not tried.
- **Tests.** `UnknownInputTest.newSubscriptionWithoutAReplicaIsStalledBeforeALongBound` passes. `newSubscriptionWithoutAReplicaIsNeverStable` is expected to fail.
