# N291: a subscriber waited forever at a gap of the record

Status: fixed

**Found by** `soak --lifecycle`, in about 1 of 20 seeds that destroy all replicas. The subscriber got neither the error that names the end of
the gap nor any later row.

**Cause.** A replica announced copied output only after a complete download. A download ends early at a span that the peer has lost. If that
span ended the version's record, no further download followed, and the subscriber waited for that replica to supply the span.

**Fix.** `ReplicaDownload` announces the logs' frontier however it ends.

**Test.** `CopiedGapTest`.
