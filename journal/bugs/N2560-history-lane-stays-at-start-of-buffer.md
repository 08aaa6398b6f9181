# N2560: a lane for the history never gets closer than 30 s to the live input

Status: fixed

- **Found by** the author of the lane protocol, a model, with a directed simulation.
- **Symptom.** With remote members and an outage of over 30 s, the lane advanced at the speed of time, and fresh rows never got their history.
- **Cause.** A step ended where the buffered rows began. Those expire after 30 s, so that point had moved on when the fetch returned.
- **Fix.** A step for the history ends only where other streams become unavailable.
- **Test.** `LongLookbackTest.rollingRestartKeepsTheVersions`.
