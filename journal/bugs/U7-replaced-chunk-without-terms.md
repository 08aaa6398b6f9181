# U7: A whole chunk of replaced entries from 8c515bd9 or earlier is not always detected

Status: open, narrowed

Known from the journal, and reproduced on a log. It takes a file-by-file copy of a node of such a release, made across a failover that replaced more than a chunk of uncommitted entries.

**Cause.** Those chunks store no terms, so only the one in which the new term begins contradicts the checkpoint.

**Fixed: chunks that continue a contradicting one** are taken out of use too. Peers fill the gap.

**Fixed: spans that never committed, and repeated rows.** At its first start, a restored copy with such chunks reads all indexes. A chunk without terms is taken out of use if the checkpoint lacks one of its
segments, or if one overlaps another chunk. Neither happens in a sound log, so no sound copy loses anything. A new term shifts the resent segments by its own two entries or joins them, which nearly always gives one of the two.

**Remains.** The stale chunk has only committed spans that no other chunk has, and the true one had more. The missing spans look like those of trimmed entries.

| Attempt | Why it failed |
|---|---|
| Treat a span that no entry covers as a contradiction | A trimmed segment without rows can cover a later time than retained backlog. |
| Compare a chunk's `priorRowsEnd` with its predecessor's rows | A salvaged or copied chunk may state a later time. |
| Fetch every such chunk from a peer | When all nodes are restored, each waits for the others, and the only copies are out of use meanwhile. |

**Tests.** `ChunkVersionTest.chunkThatContinuesReplacedEntriesIsNotUsed` and `.chunkOfARestoredCopyIsNotUsedIfItsSegmentsAreContradicted`. `chunkOfReplacedEntriesAfterACurrentChunkIsNotUsed` is expected to fail.
