# A restored copy needs proof

## Problem

Five bugs had one cause: a copy counted as current unless there was evidence against it.

| Id | Guess |
|---|---|
| N800 | A checkpoint belongs to a log that is at least as long. A file-by-file backup across a failover lost 199 of 800 acknowledged rows and repeated 200. |
| N138 | A disk without a sign of a restore is current. |
| K5 | A segment from the restored frontier has all rows since then. |
| N801 | The operator repeats revocations and statements before any client connects. |
| K7 | An invalid tail of a file without a sync marker is a torn write. |

## Binding a checkpoint to its log (N800)

Peers compare outlines: the term of each index. The outline came from the checkpoint, and the rows from the chunks, and nothing compared the two.

| Option | Verdict |
|---|---|
| A running digest in the state and in each chunk | A log has gaps, from trimming, installed states and damage. A digest can check only the chunks that are contiguous with the checkpoint, and needs new messages for the others. |
| Discard a restored copy | Needs the restore to be detected, and loses the only copy when all nodes are restored. |
| The term before the chunk, in its header | Misses a file that was read during its truncation, and a salvaged run after a damaged `TermStart`. |
| The predecessor's term in each record, and both end terms in the summary | Chosen. One process writes a term, and its id has a random nonce, so (term, index) determines the content. Each chunk is checked against the outline alone, a sealed one without reading its entries. It costs 8 bytes per entry. |

Entries that contradict the checkpoint become a gap, which peers fill. The peers' comparison of outlines is then one of content, so clearing the unrepaired mark after it is sound.
`MixedBackupTest` opens every mix of the files of two times, and every splice of one file.

`soak --backups` first found nothing in 32 seeds with the fix reverted: a member that is cut off for long is evicted and deletes its copy, so truncations were rare, and the audit query
reads only one member. With a failover of 1 to 2.5 s in each episode and a comparison of the members' logs, 2 of 24 seeds find it.
With the fix, 300 seeds from 8100000 had no violation of safety and no stall. Three had a wrong status during other faults (8100081, 8100164, 8100212). In three, the final audit was late, since it
reads a longer history in steps of one row (8100086, 8100216, 8100274). In one, the comparison itself read a chunk that a fault had damaged.

Chunks of earlier versions have no terms. They are checked where a term begins in them, which finds N800's case but not a whole chunk of replaced entries.

The other stores do not have the mistake:

- **The Raft log** is one append-only file per generation, with its snapshot, vote and truncations as records. A copy of any file is a state that the voter has had.
- **Output logs** hold only stable output, which is never replaced, and are indexed by time. A span that the checkpoint covers and the files lack is damaged and is fetched.
  But `nodes check` ignored such a span, and let the only intact replica be erased (`NodeOperationsTest.checkWaitsUntilTheSurvivorHasRepairedItsRecord`).

## Proof that a disk is current (N138)

A member writes each position that it acknowledges to a boot register first. A later process is current if its log contains that position, restored if not, and unverified without a register.
The earlier boot memory had only an index, up to a second old, which a long uncommitted tail satisfies too. A new primary needs one current member of each replica set. Otherwise it logs a restore time.

An unverified copy affects only existing streams, and does not hold the catalog. Otherwise each reboot of a single node would need an operator, and every later stream of its tables would refuse
historical input. So an undeclared snapshot restore still accepts revoked tokens; the manual has the declaration as a step.

## The source's assertion (K5)

| Rule | Verdict |
|---|---|
| Refuse only a segment that begins at the frontier | Segments are pipelined. The second one of a refused program begins after the frontier, and declares the rest of the lost span empty. |
| Refuse every new span before the restore time | Chosen. It needs no state beyond that time. |

The Java and Python clients assert by themselves along a chain of contiguous segments that has an acknowledgement. The HTTP gateway shares one source among programs, so it never does.
The cost: after a reboot of all members, a plain HTTP program or a restarted one is refused until it asserts, since its bytes equal those of K5.

A refused segment leaves the spool unless it was recovered from it. If it stayed, a later run with `withAllRows()` would assert it.

## The hold (N801)

The transaction that records a catalog's restore also puts a hold, which `nodes release` deletes. It is an entry of its own, so clusters that an earlier release has restored are not held at the upgrade.
Between a node's start and that transaction, its old copy would accept revoked tokens. So a node that knows of its restore refuses until it has committed a transaction itself; a read could precede the hold.

The independent tester, a model, restored all nodes from file-by-file copies whose catalog preceded a set change that the members' files had. The partition then had a primary that no reader
found. A member now records its entry in a restored catalog that is behind it (`RestoredCatalogTest`).

## Files of earlier releases (K7, N162)

Without a sync marker, any invalid tail is damage, which deleted the heuristics about unwritten sectors. A torn write of b29907f then costs a repair from a peer.
Chunks of version 1 are rewritten in the background once the member is current. Rewriting them at the start would delay it by a copy of the whole retention.
Damage that precedes the rewriting still leaves a gap, which is reported.

## A refusal that a later transmission contradicts (N312)

Reproduced: a new term makes the source send a segment twice on one session. The receipt of the first, a refusal for a pause, was taken for that of the second, which a `RESUME` then admitted
(`OutdatedRefusalTest.refusalIsNotReportedWhileAnotherTransmissionIsUnanswered`). The source now counts its unanswered transmissions. While there is one, it does not report a refusal that a `RESUME` could end, and sends again.
An HTTP request that got 503 is such a transmission too, but of another source: it can still commit after a later request was refused.
