# U25: Two subscribers name one alert differently, and a session's false alert is not withdrawn

Status: the first part is ruled out; the second is fixed

It was listed from the manual, by a model. Both parts are what the proofs of [K15](K15-limits-of-alert-identity.md) leave.

- Subscribers on two sides of a split must each name the alert within `max_delay`, from different rows. All of them agree on `row_id`.
- Without a time in the key, late input can extend a session by any length, so every fixed delay withdraws some true alert. Only the end of the record, or `--withdraw-after`, withdrew one.

**A wrong claim.** The first ruling said that no fix is possible. The agent tester, a model, showed that the proof excludes only a fixed delay, and a decision from the events alone.
A second ruling said that the fix would change four formats. It changes none: only a live subscriber has tentative alerts, so the record needs nothing, and all three state formats already log the delay with each stable event.

**Fix.** An alert is withdrawn once every stable session that was open at its result time has ended, and the subscriber has read their output.

| Step | Code |
|---|---|
| A session operator knows the start of its oldest open session. | `Operator.getOpenSessionStart` |
| A node asks the replicas of each fragment with sessions, and widens both times by the delays of the other operators. | `SessionProgressReader` |
| An alert subscriber asks for that every 2 s, once for each level of nested sessions, and waits for its frontier. | `SessionEndTracker` |
| It then gets a stable event with an empty span and a bounded delay. Java, Kafka, webhooks and Python apply that like any other. | `Subscriber.enableWithdrawalEvents` |

**Not chosen.** Announcing the time through the feeds of all later stages would add messages to every session query, with or without an alert subscriber.

**Cost.** For each such subscriber, one call every 2 s to each node with a session fragment. An aggregation updates the time once per gap, so a withdrawal can be one gap late.

**Limits.** A session that never ends holds back the withdrawals of all keys, since the plan does not say which alerts it can affect. So does a replacement until its boundary. `--withdraw-after` sets a fixed delay instead.

**Tests.** `SessionAlertTest` has aggregated, separate and nested sessions, and a restart. `OpenSessionStartTest` checks the operators, and `SessionWithdrawalTest` and `test_session_alerts.py` the real clients.
