# N2945: the indexes of some hundreds of ingest logs exhaust the heap

Status: fixed within the bound below

- **Found by** the fixer of the heap budget, a model, by reading. It was reproduced with real logs on a simulated disk, and not on real processes.
- **Symptom.** Each log kept the index of its newest chunk and of one sealed chunk, up to 0.5 MiB each. 32 logs held 16 MiB of a heap of 8 MiB.
- **Cause.** Both were counted, and neither was ever shed.
- **Fix.** Beyond the quota, an idle log unloads its sealed index, and a log seals its chunk early.
- **Bound.** Each sealed chunk keeps a summary in memory, so smaller chunks cost more of those. A chunk is sealed early only when its index is as large as the summaries of its log. A log with `n` retained entries then holds in the order of `sqrt(n)` entries: about 0.5 MiB for a million. A node with hundreds of logs of that length still needs a larger heap, or summaries on disk.
- **Cost.** More files and syncs on such a node. No format has changed.
- **Test.** `IndexMemoryTest`.
