# N249: A replica was evicted although it had the only intact copy of a block

Status: fixed

- **Found by** the operator tester, a model: one replica was down for 90 s, a bit flipped on its peer, and delivered rows were lost.
- **Cause.** Damage only lowered a replica's reported checkpoint. The new replica copied the damaged span, so the two agreed.
- **Fix.** A status says whether a peer may still have a damaged span. That prevents the eviction, unless all input is retained.
- **Test.** `EvictionProofTest.replicaIsKeptWhileItsPeerHasADamagedLaterBlock`.
