# U25: Two subscribers name one alert differently, and a session's false alert is not withdrawn

Status: ruled out; no fix is possible

It was listed from the manual, by a model. Both parts are what the proofs of [K15](K15-limits-of-alert-identity.md) leave, and a second reading found no gap in them.

- Subscribers on two sides of a split must each name the alert within `max_delay`, from different rows. All of them agree on `row_id`.
- Without a time in the key, late input can extend a session by any length, so every finite delay withdraws some true alert. The subscriber says so, and `--withdraw-after` supplies the bound that the plan lacks.
