# U25: Two subscribers name one alert differently, and a session's false alert is not withdrawn

Status: the first part is ruled out; the second is open

It was listed from the manual, by a model. Both parts are what the proofs of [K15](K15-limits-of-alert-identity.md) leave.

- Subscribers on two sides of a split must each name the alert within `max_delay`, from different rows. All of them agree on `row_id`.
- Without a time in the key, late input can extend a session by any length, so every fixed delay withdraws some true alert. The subscriber says so, and `--withdraw-after` supplies the bound that the plan lacks.

**A wrong claim.** The first ruling said that no fix is possible. The agent tester, a model, showed that the proof excludes only a fixed delay, and a decision from today's events.
An alert could be withdrawn once every stable session that was open at its result time has ended.

**Why that is not built.** Only the session operators know their earliest open session. That time would have to pass through every later stage, the stored record (so that a reader of the history gets the same changes), the HTTP events and
both clients' state files. Those are four formats, for a change that `--withdraw-after` gives wherever sessions have a known longest duration. One session that never ends would still hold back every withdrawal.

**Test.** `SessionAlertTest.falseAlertIsWithdrawnOnceEverySessionHasEnded` is expected to fail.
