# N541: Replacing a query that failed just after a restart left a gap

Status: fixed

- **Found by** the history tester, a model, in 2 of 4 runs: a burst exceeded the quota at about the time that all nodes were killed. The replacement began at the present, although the input was retained.
  Another showed it as N561, with one replica that was down for 8 s.
- **Cause.** A restarted replica has lost its unsynced output, so it [could not tell](../failed-queries.md#the-boundary-of-a-failed-querys-replacement) whether its earlier run had passed the burst.
- **Fix.** Before a replica delivers stable output, it writes the end of that output to a file in the boot memory (`DeliveryRegister`). A failure after a restart records that end as final.
  The value is ignored if a peer has been evicted without a final failure of its own, or if the disk has later output.
- **Failed attempt.** Ignoring it after any change of the replica set. The failure of the first replica adds another, which fails too and is evicted, so the tester's case still failed at times.
- **Rejected.** A synced mark some seconds ahead of the output still leaves those seconds as a gap. A reboot loses the value: see [N542](N542-failure-after-reboot.md).
- **Cost.** One 24-byte write to a tmpfs per stable step, which took 1 µs in isolation, and one open file and one page per replica.
- **Tests.** `FailureAfterRestartTest.replacementAfterAKillContinuesAtTheEndOfTheRecord`, `evictionOfAFailedPeerDuringTheCatchUpLeavesNoGap` and `replacementKeepsTheRowsThatARunWithMoreMemoryDelivered`.
