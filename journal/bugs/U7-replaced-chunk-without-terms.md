# U7: A whole chunk of replaced entries from 8c515bd9 or earlier is not always detected

Status: open, narrowed. No fix is possible if no holder that answers has the committed entries; a tester, a model, has checked that proof. Otherwise it is fixed.

Known from the journal, and reproduced on a log. It takes a file-by-file copy of a node of such a release, made across a failover that replaced more than a chunk of uncommitted entries.

**Cause.** Those chunks store no terms, so only the one in which the new term begins contradicts the checkpoint.

## Fix

A chunk that fails one of these checks is taken out of use, and the copy is unrepaired. Peers fill the gap; otherwise a read of it is an error.

| Check | Where |
|---|---|
| It continues a chunk that contradicts the checkpoint's terms. | `ChunkDirectory` |
| The checkpoint lacks one of its segments, or one overlaps another chunk, also after the checkpoint. | `ReplacedChunks` |
| Another holder has other entries at its indexes. A holder that has passed its own check wins. An unchecked one wins only if each of its differing chunks has the other's spans and more, since the second check leaves the replaced entries only spans of the true ones. Both logs must be whole. | `RestoredLogCheck` |
| Unchecked holders differ in another way. The entries are *disputed*: every holder takes them out, from the first to the last differing one of a chunk, and keeps the others. The name of the former file has their indexes, which tells a holder that compares later. | `RestoredLogCheck` |
| No checked holder has it, and no entry covers a span that must have one. Without a trimmed entry, that is each committed span between a stream's first and last row; otherwise the times of those two rows. Nothing tells which chunk is wrong, so all unconfirmed ones are taken out. | `UnprovenChunks` |

The copy is not opened before the comparison, so it serves, acknowledges and replicates nothing. It only answers the comparisons of other holders, so restored members do not wait for each other.

**Cost.** Once after a restore, and only with such chunks: one call per chunk and holder. Without a checked holder it needs an answer of every member, as the first takeover after a restart does. `FORCE RECOVERY` ends that wait, but not the comparison with the holders that answer.
After a dispute, every copy is unrepaired, so the partition needs `FORCE RECOVERY`, and the disputed entries are a gap. One of the versions was right, and is only in its former file.

## What remains, and why no fix is possible

No holder has the committed entries any more. The rows are then gone, and the only better outcome would be an error. These two histories of one stream leave the same files. Chunk 1 has the indexes 1 to 4, term 2 begins at
index 3, chunk 2 has the indexes 5 to 8, and the checkpoint is at 8. All nodes are then lost but for this copy.

- **A.** Term 2 commits the segments S5 to S8 in chunk 2. The copy is sound.
- **B.** Term 1 had logged S5 to S8 at those indexes without a commit, and the backup read chunk 2 then. Term 2 commits S5, S6', S7, S8 there: the restarted source has sent the span of S6 with one more row. The backup reads the other files after that.

Chunk 2 has the same bytes in both, since it stores no term. The checkpoint has only spans, terms, and the times of the stream's first and last row, which are equal. The `priorRowsEnd` of a later chunk is equal too.
In A the cluster must serve S6 ([restore](../../docs/restore.md#restore-all-nodes)), and in B it must not. No program can do both. The same holds if the true chunk had a further span with rows, in a trimmed log:
in A, a trimmed segment without rows has covered that span, and backlog has followed it.

**A true copy that returns after `FORCE RECOVERY`.** The operator has declared the other copy complete, which is then history B: it had to serve the chunk, and stable output may have been computed from it.
That is never retracted, so the returning copy loses, and logs an error.

## The span rule in a trimmed log

A replaced chunk could have more spans than the true one, if the committed entries of those spans were trimmed or lost on either holder. Nothing then contradicted it, and it won.
The rule now applies only to entries up to the winner's checkpoint, and only if both holders have every entry up to there. Otherwise the entries are disputed.
**Cost:** restored copies with a trimmed log that differ now always need an operator, and get a gap, also where the rule had chosen the right one.

Its test showed a further defect. The gap of disputed entries ended at the last row of the holder's own version. A holder of the replaced version therefore served the later times of the committed one as empty, without an error.
The gap now ends after the rows of every version that was compared. If it ends a chunk, the next chunk states its end, which is true unless that chunk has replaced entries too, and those equal the committed ones.
The tests are `chunkWithMoreSpansDoesNotWinIfAHolderLacksItsPredecessor` and `onlyTheEntryOnWhichRestoredMembersDisagreeIsAnError`.

## Two defects of the first fix

A reviewer, a model, found them by reading. Both needed all holders to be restored.

- **The chunk with more rows won,** even if it was the replaced one, against two true copies. A count of holders would not help, since all members but one can have the replaced entries.
- **`FORCE RECOVERY` ended the whole check** at the first chunk, and each copy counted as checked. Two members that both answered could then serve different rows.

| Attempt | Why it failed |
|---|---|
| Treat any span that no entry covers as a contradiction | A trimmed segment without rows can cover a later time than retained backlog. Nearly every trimmed log has such a span at its start. |
| Compare a chunk's `priorRowsEnd` with its predecessor's rows | A salvaged or copied chunk may state a later time. |
| Leave a copy unchecked after `FORCE RECOVERY` (by reading) | The lost member's successor copies the chunk within seconds, with terms, and so counts as checked. A mark that follows the entries needs a new format, and could only turn rows that were served into an error. |
| Take every such chunk out of use, and fetch it from a peer | When all nodes are restored, the only copies are out of use. |

**Tests.** `RestoredEarlyLogTest`; `ChunkVersionTest.chunkThatContinuesReplacedEntriesIsNotUsed`, `.chunkOfARestoredCopyIsNotUsedIfItsSegmentsAreContradicted` and `.chunkAfterTheCheckpointIsNotUsedIfItRepeatsASegment`.
`RestoredEarlyLogTest.otherRowsThatEveryCopyHasAreAnError` is history B, and is expected to fail; `.soundCopiesNeedNoOperator` is history A.
