# N3262: Large HTTP segments end a node with a heap of 64 MiB

Status: open

- **Found by** a tester of the runtime's fixes, a model, on real processes. 322e186d has it too.
- **Symptom.** The receiving node exited with `OutOfMemoryError` at the second to fourth segment of 3.8 MB, in 3 of 3 runs. Segments of 0.38 MB pass, and so do the large ones with 96 MiB.
- **Cause.** Not traced. Probably the copies of one segment (body, batch, entry, replication and output) do not fit beside the node's own 20 MiB.
- **Not attempted.** A body limit that follows the heap, or a minimum heap. Either refuses what works today.
- **Test.** `SmallHeapTest` is expected to fail. It passes with the default heap of 256 MiB.
