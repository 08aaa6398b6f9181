# K28: input behind two relays is not used

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** Such input is missing although it is reachable. The same holds if all three standby relays fail. Deadlines stay unchanged when a replica moves to another region.
- **Cause.** A tunnel has one relay. See [path-switching](path-switching.md) and [lost-regions](lost-regions.md).
- **Fix.** Not attempted.
- **Test.** `RelayTest.targetBehindTwoRelaysIsReached`, which is expected to fail.
