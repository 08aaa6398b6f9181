# N3520: After all members restart, one slow disk prevents an ingest primary

Status: open

- **Found by** a developer, a model, in a simulation with random pauses and sync times. It was not tried on real processes.
- **Symptom.** All members of a partition restart. The syncs of the first take 0.4 to 1.5 s or more, and those of the others 2 ms. The partition has no primary until that disk is fast again.
  The log repeats "Resigning from term". With syncs of up to 0.5 s there is a primary. No row is lost.
- **Cause.** The slow member is the best candidate. Its promise takes several syncs, so it [lags](../ingest-eviction.md) for 2 s and resigns before it leads. No other member is trusted,
  so none can take over without it. When the syncs end, it is the best candidate again.
- **Not attempted.** The lag at which a member resigns could double with each term that it has not established.
- **Test.** `IngestHungDiskTest.electsAPrimaryAfterAllMembersRestartAndTheFirstHasASlowDisk` is expected to fail. It did with each of six seeds.
- **A lead, not investigated.** In some of those simulations, mostly with syncs of 2 to 4 s or long pauses, the catalog had no leader for 300 s.
