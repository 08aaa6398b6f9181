# N112: The only complete replica was evicted while its node was down

Status: fixed

- **Found by** the history and operator testers, both models. The survivor had an empty or restored disk; the evicted node deleted 449 of 449 delivered rows on its return.
- **Cause.** The new replica was compared only with the replicas that answered, and any checkpoint after the start counted as complete.
- **Fix.** `EvictionChecker` evicts a silent replica only on proof: the kept one has reached the end that the catalog records, all input is retained, a peer has a
  final frontier, or the kept one has been stable on all of its input in two rounds. A replica's durable output ends at a damaged span that a peer may still have.
- **Cost.** Without proof, the fragment keeps a third replica until the node returns or is [removed by force](N139-both-replicas-lost.md).
- **Test.** `EvictionProofTest`.
