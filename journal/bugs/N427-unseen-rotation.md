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

**Narrowed again, by stopping.** A file that was written and truncated before the agent had read a record equalled one that never had those bytes. Seed 1080 of `AgentFaultTest` hit this within 7 ms.

| While | Rule |
|---|---|
| No agent runs | At offset 0, the fingerprint has the first two lines, since a rewritten file may repeat its header. A shorter file is resumed only if its size and time are unchanged, or an agent has stored the fingerprint of its first record. The first version lacked that, and `SourceOutageTest` got a gap. |
| An agent runs, or is stopped | Until it has two lines or a record, `WriteHistory` follows the file's events. A write, an open or a close, and another write between two looks is a gap. `copytruncate`, `> file` and `truncate -s 0` all open the file. |

| Option | Verdict |
|---|---|
| A gap at every rotation | Closes each truncation to 0. But every nightly rotation would stop stable output until an operator came, and the design requires that a watched rotation continues. |
| A gap after three writes between two looks, which a loss needs | The kernel merges the events unless the file has a watch of its own, which a new file lacks. Any block of lines would be a gap. |
| A gap after a write that follows another open | Chosen. Two quick appends with an open each cause a gap without a loss; `--append-only` is the user's word against that. |

The rule of two lines was a wrong guess, and [N1000](N1000-repeated-preamble.md) replaced it with a parsed row.

The directory's watch now gets every write, so a stopped agent's queue can overflow. That counts as a missed file only if the directory's time has changed.

**Tests.** `RotationTest.rowsThatAreTruncatedBeforeAnyAgentHasSeenAByteLeaveAHole` and `FollowedFileTest`, whose `aSuccessorThatIsWrittenAndTruncatedUnseenIsNoDirectOne` was expected to fail.
`AgentFaultTest` again truncates unread files. `aWriterThatTruncatesItsOwnUnreadRowsLeavesABreak` is expected to fail.

## Counterexample to what remains

Written by a model. The agent has read the first N bytes of a file, for any N from 0. Before its next look, one of these happens. In each pair, the first history must continue, and the second must leave a gap.

| Pair | Without a loss | With a loss | Events of both |
|---|---|---|---|
| 1 | `write(kept)` | `write(lost)`, `ftruncate(N)`, `write(kept)`, on one descriptor | One write |
| 2 | A write, a reader's open, and a write | `write(lost)`, a second writer's open, its truncation to N and `write(kept)`. `/proc` hides a writer from the agent, or both append. | Write, open, write |
| 3 | Two `echo >> file`, after a row has been read | `echo lost >> file`, and a rewrite that has the first N bytes and `kept` | Open, write, close, twice |
| 4 | `write(kept)` while no agent runs, or without inotify | Any of the above | None |

1. Both histories of a pair leave the same inode, size, bytes and times of the last write.
2. They have the same events: Linux reports a truncation as `IN_MODIFY`, merges equal consecutive events, and reports neither the mode of an open nor a length.
3. So the agent acts alike in both. If it leaves a gap, it does so at every append (1), at rotations beside `tail -F` (2, [N2422](N2422-reader-of-a-followed-file.md)), for every such script (3) or at every restart (4). The manual promises that each of those continues.

In pair 2, `/proc` also hides a writer whose position equals the other's if the kernel refuses `kcmp`. Two writers that append may also be two healthy programs that have reopened a rotated file.

## What the counterexample does not cover

| Case | Outcome |
|---|---|
| A truncation changes a byte that was read | The command fails, and the next run leaves a gap. The agent compares the first and the last 4 KiB that it has read. |
| The first N bytes have no row, and a writer closes the file between two writes or after a second writer's | A gap, unless the command has `--append-only`. |
| The same, but both keep their descriptors, `/proc` shows them, and one does not append | A gap. `FollowedFileTest.aSecondWriterThatTruncatesTheSuccessorAndKeepsItOpenIsABreak`. |
| No agent runs, and the stored position follows only bad rows or markers without a time, which a writer repeats after a truncation | A gap, unless the command has `--append-only`. `FollowedPreambleTest.aStoredPositionNeedsAnEarlierRowOrTime`. |
