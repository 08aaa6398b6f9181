# N427: A rotation that no agent saw lost the rest of the old file

Status: open only for a truncation that leaves no trace

Found by the operator tester, a model. The record had 80 of 120 rows after a rotation while a restarted agent waited for the cluster.

**Cause.** The path was opened after every wait, and no run knew which file its predecessor had followed.

**Fix.** No file is guessed ([the redesign](../agent-continuity.md)). The cursor names the file, and a rotation that no agent has watched leaves a gap.

**Failed attempts.** The first fix only warned, and committed the span as empty. The second found the rotated files by their names, times and digests, and failed if one was missing. It could not order them, and missed a file that both got the path and left the directory unseen.

**Truncations.** A file that was written and truncated before the agent had read a record equalled one that never had those bytes. Seed 1080 of `AgentFaultTest` hit this within 7 ms.

| While | Rule |
|---|---|
| No agent runs | A file in which no agent has seen a row is read from its start, after a gap, if it has been written meanwhile. |
| An agent runs, or is stopped | Until it has a parsed row, `WriteHistory` follows the file's events. A write, an open or a close, and another write between two looks is a gap. `copytruncate`, `> file` and `truncate -s 0` all open the file. |

| Option | Verdict |
|---|---|
| A gap at every rotation | Closes each truncation to 0. But every nightly rotation would stop stable output until an operator came, and the design requires that a watched rotation continues. |
| A gap after three writes between two looks, which a loss needs | The kernel merges the events unless the file has a watch of its own, which a new file lacks. Any block of lines would be a gap. |
| A gap after a write that follows another open | Chosen. Two quick appends with an open each cause a gap without a loss; `--append-only` is the user's word against that. |

A first rule asked for two lines instead of a row. That was a wrong guess ([N1000](N1000-repeated-preamble.md)).

The directory's watch now gets every write, so a stopped agent's queue can overflow. That counts as a missed file only if the directory's time has changed.

**Tests.** `RotationTest.aFileThatNoAgentHasSeenLeavesAHoleThatItCanFill` and `.rowsThatAreTruncatedBeforeAnyAgentHasSeenAByteLeaveAHole`, `FollowedFileTest` and `AgentFaultTest`.
`FollowedFileTest.aWriterThatTruncatesItsOwnUnreadRowsLeavesABreak` is expected to fail.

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

**Independent check.** A tester, a model, confirms the four pairs for inotify and an unprivileged agent. File leases or fanotify could stall a writer's `open` and so decide pairs 2 and 3.
They are not used: they need the file's ownership or a capability, and a stopped agent would block the writer.
