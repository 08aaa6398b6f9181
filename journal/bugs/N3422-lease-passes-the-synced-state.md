# N3422: a lease passed the unsynced position of a state file

Status: fixed

- **Found by** the tester of the connectors, a model. 322e186d has it too.
- **Symptom.** With a `retention` under the kernel's writeback delay, `subscribe --state`, `publish --webhook` and Python's `subscribe_alerts` could not resume after a power loss.
- **Cause.** They leased the position of the last logged event, and events without a change were never synced.
- **Fix.** Both clients lease the synced position. They sync when they open the file, and at an event that advances the position, at most every 3 s.
- **Costs.** Two fsyncs every 3 s on the reading thread. While no event arrives, the lease can stay up to 3 s of reading behind, so the record keeps that much more.
- **Tests.** `AlertStoreDurabilityTest.syncedFrontierSurvivesAPowerLossAndFollowsTheEvents` and `test_leased_position_survives_the_loss_of_the_write_ahead_log`.
