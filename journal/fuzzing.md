# Fuzzing the parsers

## Design

| Option | Verdict |
|---|---|
| A coverage-guided fuzzer such as Jazzer | Not tried. It needs a native agent, and the check in CI must repeat exactly from a seed. |
| Example messages written for each codec | They go stale, and nothing notices a codec without examples. |
| Find decoders by signature, and their inputs in a recorded simulation | Chosen. Each decoder is tried at the first offsets of the recorded frames and files, and what it accepts is mutated. |

The last option paid at once: the source spool's decoder was written while the fuzzer was, and failed on its first run.

A decoder can only show that bytes parse. `ClusterFuzzTest` therefore damages the frames of clients and the files of nodes
in a running simulation, which must still keep all five promises. It found both bugs that stopped a recovery.

## Findings

| Found by | Bug | Fix |
|---|---|---|
| Damaged files, 3 of 30 seeds | The version in a file's header had no checksum. Damage read as another release's format, which is refused and kept, so the replica never started. In one seed that hit both replicas of a stage, and the query stalled for good. | The header has a 24-bit checksum. A first one of 16 bits, over the version alone, accepted a damaged header within 180,000 mutations. |
| Damaged files | With its checkpoint and one chunk index damaged, an ingest member could never open its copy. The test passed, because the member was replaced; only the log showed it. | The index is rebuilt from the entries. The test requires that home members return. |
| Damaged frames | A feed id with an unknown partition threw `IndexOutOfBoundsException`. | It is checked against the plan. |
| Decoders | A malformed batch of under 100 bytes allocated 7.5 MB before it was refused, since constant columns take no bytes per row. | A large batch is walked once before any allocation. |
| Decoders | Operator state with the wrong columns threw `ArrayIndexOutOfBoundsException`. | Reported as corrupt. |
| Decoders | An unknown Raft membership mode, and a repeated stream in a spool record, threw unchecked exceptions. | Reported as corrupt. |

The statement fuzzer found nothing.

The first limit on allocation, 4 MiB for any refused input, was wrong for operator state, where a valid batch of constant
columns may precede the damage. There the limit is that of a valid batch, 128 MiB. Such a batch still expands from a few
bytes to as much as 2^23 values.

Frames between nodes are fuzzed only at their decoders: a well-formed false message from a node is outside the fault model.
