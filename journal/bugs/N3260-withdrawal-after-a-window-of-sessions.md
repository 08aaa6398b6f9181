# N3260: The manual understated when an alert of a window over sessions is withdrawn

Status: the manual is corrected; the delay is unchanged

- **Found by** a tester of the fix of [U25](U25-alert-ids-and-sessions.md), a model, on real processes.
- **Symptom.** With a 20 s `TUMBLE` over a `SESSION`, a false alert was withdrawn 43 s after its time, against 20 to 23 s without the `SESSION`. The new text for U25 said one gap. Before that fix, it was never withdrawn.
- **Cause.** `SessionProgressReader.combineReplicas` applies the plan's bounded delay both before and after the sessions. From reading, a pending request can add it a third time.
- **Not attempted.** Dividing that delay into its two parts. No test has this case.
