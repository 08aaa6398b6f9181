# U7: A whole chunk of replaced entries from 8c515bd9 or earlier is not always detected

Status: open, narrowed

Known from the journal, and reproduced on a log. It takes a file-by-file copy of a node of such a release, made across a failover that replaced more than a chunk of uncommitted entries.

**Cause.** Those chunks store no terms, so only the one in which the new term begins contradicts the checkpoint.

**Narrowed.** A chunk without terms that directly continues a contradicting one is taken out of use too. Peers fill the gap. That covers every copy that has the earlier chunk from before the failover.

**Remains.** The earlier chunk is from after the failover, the later one from before it, and both versions end at the same index. Nothing in these files differs from a sound copy.
Discarding all such chunks of a restored copy would lose the history when all nodes are restored. Comparing them with a peer's needs a new protocol, and was not built.

**Tests.** `ChunkVersionTest.chunkThatContinuesReplacedEntriesIsNotUsed`. `chunkOfReplacedEntriesAfterACurrentChunkIsNotUsed` is expected to fail.
