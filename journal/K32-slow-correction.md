# K32: a long split takes minutes to correct

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** A 10-minute split took 129 s, against 15 s. Six subscriptions that read nothing from the region were tentative 281 s into it.
- **Cause.** The backlog gets only spare capacity, and its commit, recomputation and redo run largely in sequence.
- **Fix.** Not attempted.
- **Test.** `OverloadLatenessTest.splitIsCorrectedWithin15Seconds`, which is expected to fail.
