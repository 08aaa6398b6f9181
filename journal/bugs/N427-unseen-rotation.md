# N427: A rotation that no agent saw lost the rest of the old file

Status: open

Found by the operator tester, a model. The record had 80 of 120 rows after a rotation while a restarted agent waited for the cluster.

**Cause.** The path was opened after every wait, and no run knew which file its predecessor had followed.

**Fix.** `FollowedFiles` stores each file that has had the path and is not read to its end. A run finds it in its directory, by its inode or, for a plain or gzip copy, by the digest of
a prefix that includes a row. It reads that file first. If it cannot, it fails before it spools a row or sends a boundary of the successor, as it does for deleted Kafka records. `--resume` accepts the gap.
Files with a rotated name that were modified later are read next.

**Rejected.** The first fix only warned, and committed the span as empty. A hole instead of the failure has no known end, since the unread rows can overlap the successor's.
Failing at a rotated file that no run has seen stopped the agent in `AgentFaultTest`, which rotates twice in 100 ms.

**Costs.** A restart after a rotation reads the old file again. A file that was read to its end and then deleted or truncated needs `--resume`: it leaves the same directory as
one that got a further row just before.

**Still open, and no fix is possible.** A file that both got the path and left the directory while no agent looked leaves no trace. Nor do rows that were written between
a copy and the truncation, or to an empty file that was then truncated. The agent sees the same files as in a run without those rows, where it must continue.

**Also open, and not attempted.** `live.1.jsonl` may be the input of another stream. The order of an edited file cannot be taken from its number, since some tools count up and others down.

**Tests.** `RotationTest`. Its three cases `aFileThatNoAgentHasSeen...` are expected to fail.

**Narrowed** by [the redesign](../agent-continuity.md). No file is guessed. A rotation that no agent has watched leaves a gap. `RotationTest.aFileThatNoAgentHasSeenLeavesAHoleThatItCanFill`.

**Still open.** A new file that is written and truncated before the agent first reads it equals one that never had those bytes, and inotify
reports a truncation as a write. Stopping would mean a gap at every rotation. Seed 1080 of `AgentFaultTest` hit this within 7 ms.
`FollowedFileTest.aSuccessorThatIsWrittenAndTruncatedUnseenIsNoDirectOne` is expected to fail.

## Counterexample

Written by a model. Nobody else has checked it yet.

Between two looks of the agent at a file of size N, a writer does one of these. N is 0 after a rotation.

| History | System calls | Right outcome |
|---|---|---|
| 1 | `write("kept\n")` | Continue. |
| 2 | `write("lost\n")`, `ftruncate(N)`, `write("kept\n")` | Leave a gap. |

**To the remedy, a proof of continuity.** Both leave the same inode, creation time, size and bytes, and the times of the last write. Linux reports a truncation as `IN_MODIFY`, and merges equal
consecutive events. With a watch for all events, both gave `IN_CREATE, IN_OPEN, IN_MODIFY` for N = 0, and one `IN_MODIFY` for N = 5. While no agent runs, there are no events at all.

**To stopping.** The two histories exist before every read of new bytes, at any offset. An agent that leaves a gap wherever history 2 is possible therefore leaves one at every append,
and commits nothing. So `--follow` must assume that a writer does not take back bytes before they are read. A gap only at N = 0 would cover `copytruncate` and `> file`, but would put a hole after every ordinary rotation.
