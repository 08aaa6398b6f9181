# U7: A whole chunk of replaced entries from 8c515bd9 or earlier is not always detected

Status: open, narrowed. It is fixed beside a holder that is not restored, and no fix is possible if one copy is left.

Known from the journal, and reproduced on a log. It takes a file-by-file copy of a node of such a release, made across a failover that replaced more than a chunk of uncommitted entries.

**Cause.** Those chunks store no terms, so only the one in which the new term begins contradicts the checkpoint.

## Fix

A chunk that fails one of these checks is taken out of use, and the copy is unrepaired. Peers fill the gap; otherwise a read of it is an error.

| Check | Where |
|---|---|
| It continues a chunk that contradicts the checkpoint's terms. | `ChunkDirectory` |
| The checkpoint lacks one of its segments, or one overlaps another chunk, also after the checkpoint. | `ReplacedChunks` |
| Another holder has other entries at its indexes. A holder that has passed its own check wins. Of two unchecked ones, that with fewer rows loses, since the second check leaves a replaced chunk only spans of the true one. At a tie both may lose. | `RestoredLogCheck` |
| No checked holder has it, and no entry covers a span that must have one. Without a trimmed entry, that is each committed span between a stream's first and last row; otherwise the times of those two rows. Nothing tells which chunk is wrong, so all unconfirmed ones are taken out. | `UnprovenChunks` |

The copy is not opened before the comparison, so it serves, acknowledges and replicates nothing. It only answers the comparisons of other holders, so restored members do not wait for each other.

**Cost.** Once after a restore, and only with such chunks: one call per chunk and holder. Without a checked holder it needs an answer of every member, as the first takeover after a restart does. `FORCE RECOVERY` ends that wait.

## What remains, and why no fix is possible

No holder has the committed entries any more. The rows are then gone, and the only better outcome would be an error. These two histories of one stream leave the same files. Chunk 1 has the indexes 1 to 4, term 2 begins at
index 3, chunk 2 has the indexes 5 to 8, and the checkpoint is at 8. All nodes are then lost but for this copy.

- **A.** Term 2 commits the segments S5 to S8 in chunk 2. The copy is sound.
- **B.** Term 1 had logged S5 to S8 at those indexes without a commit, and the backup read chunk 2 then. Term 2 commits S5, S6', S7, S8 there: the restarted source has sent the span of S6 with one more row. The backup reads the other files after that.

Chunk 2 has the same bytes in both, since it stores no term. The checkpoint has only spans, terms, and the times of the stream's first and last row, which are equal. The `priorRowsEnd` of a later chunk is equal too.
In A the cluster must serve S6 ([restore](../../docs/restore.md#restore-all-nodes)), and in B it must not. No program can do both. The same holds if the true chunk had a further span with rows, in a trimmed log:
in A, a trimmed segment without rows has covered that span, and backlog has followed it.

## Open, and fixable

A reviewer, a model, found these by reading. Both need all holders to be restored.

- **The chunk with more rows wins.** If the restarted source has sent a span with fewer rows, that is the replaced one, even against two true copies. Nothing tells which is right, but the difference is seen, so an error is possible:
  a chunk should win only if its spans include the other's and more.
- **After `FORCE RECOVERY`,** a copy counts as checked although it was not compared. It then wins against a true copy that returns later.

| Attempt | Why it failed |
|---|---|
| Treat any span that no entry covers as a contradiction | A trimmed segment without rows can cover a later time than retained backlog. Nearly every trimmed log has such a span at its start. |
| Compare a chunk's `priorRowsEnd` with its predecessor's rows | A salvaged or copied chunk may state a later time. |
| Take every such chunk out of use, and fetch it from a peer | When all nodes are restored, the only copies are out of use. |

**Tests.** `RestoredEarlyLogTest`; `ChunkVersionTest.chunkThatContinuesReplacedEntriesIsNotUsed`, `.chunkOfARestoredCopyIsNotUsedIfItsSegmentsAreContradicted` and `.chunkAfterTheCheckpointIsNotUsedIfItRepeatsASegment`.
`RestoredEarlyLogTest.otherRowsThatEveryCopyHasAreAnError` is history B, and is expected to fail; `.soundCopiesNeedNoOperator` is history A.
`.replacedChunkWithMoreRowsDoesNotWin` is expected to fail too.
