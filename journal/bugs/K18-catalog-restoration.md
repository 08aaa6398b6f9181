# K18: Restoring the catalog from a copy, and late detection of forks

Status: documented

Known from the project's journal and docs.

## Fixed

- **`force-vote` dropped versions that only other nodes had.** Voters without a log now fetch the latest copy from all nodes, and name the silent ones.
  `LostRaftLogTest.restorationKeepsAVersionThatOnlyAnotherNodeHas` shows it.
- **A request that was retried across it was reported as not applied,** since copies hold no outcomes. It now fails with `unavailable` at a node that was asked for its
  copy meanwhile. `LostRaftLogTest.requestIsNotEvaluatedAgainAfterARestoration` shows it.
- **A fork older than 4,096 versions was not detected.** A fork begins with a new leader, so the chain now keeps the first hash of each term, and every 4,096th,
  for good. That costs about 10 bytes each, in `ACAT` 5 and `ARFT` 5. `CatalogForkTest.forkThatIsOlderThanTheHashChainIsDetected` shows it.

## Open

- **`force-vote` drops versions that only silent nodes have.** No node that answers has them. The catalog already waits for the silent nodes without a limit, and the
  command exists to end that wait. `LostRaftLogTest.restorationKeepsAVersionThatOnlyASilentNodeHas` is expected to fail.
- **Replicas that differ are found up to 10 s after delivery.** A comparison before delivery needs a second replica. A replica cannot tell a dead peer from a slow one, so
  one failure or split would stop all stable output, although the input is complete. Replicas differ only through a bug or faulty hardware.

**Closed.** The manual states it as the fault model. Its test now asserts the documented behaviour.
