# When input may become stable

## Problem

Stable output is never retracted, and replicas of a stage must agree on it bit for bit. So input may become stable only
when every future reader is certain to see the same input, also after a region is destroyed together with its sources.

## Options

1. **Raft per partition, stable on a majority and acknowledged on all.** This was the first choice, because a cut-off
   region would keep stable local output and one crash would be invisible. But the majority can be the two home nodes.
   If their region is then destroyed, one consumer may have emitted stable rows from tuples that nobody holds any more,
   and its peer can never match them. Rejected on paper.
2. **All members in the home region.** Fast and simple, but the loss of one region loses acknowledged tuples. Rejected on
   paper.
3. **Every member of a set that spans two regions, with set changes through the catalog.** Chosen. One threshold serves
   acknowledgement and stability, and one survivor is enough. It costs a round trip to the nearest region, a pause in
   stable output while a member is replaced, and tentative output in a cut-off region. The first draft let two wiped
   members vouch for each other, and dropped a member before adding one.

## What building it showed

**Epochs are not enough.** A primary that restarts may have lost entries that a backup has, so it cannot go on in the
same epoch, and in a cut-off region it cannot get a new one. Each epoch is therefore divided into terms, which need no
catalog. A term has a random nonce, since a member that lost its disk can choose the same number twice.

**The sealed member should lead.** The plan was that a fixed new primary seals an old member and fetches its log. If the
member that has a complete log leads instead, no code fetches a log for a takeover, and a trusted member needs no round
trip at all. The cost is that `members[0]` is only the preferred primary.

**A seal can be forgotten.** One member suffices to end an epoch. If it then loses its disk, it can rejoin the two that
never heard of the change, and the old epoch commits beside the new one. So a member that lacks committed entries counts
only after a catalog call has confirmed the epoch. Requiring that after every restart would also cover an undetectable
rollback, but then no member could restart during a split. `docs/ingest.md` states the remaining case.

**New members start from the state, not from the consumer floor.** While a region is cut off, the floor of every global
query stays at the time of the split, so the rows above it can be gigabytes. A new member gets the committed state and
the uncommitted tail, and copies history newest first. It delays the first commit by at most 400 ms for that.

**Receipts name log positions.** Ten minutes of a cut-off region are 60,000 unacknowledged segments. Keeping a reply
pending for each would grow the primary's memory, and a change of primary would make the sources resend everything. With
a position in the receipt, the source reads the outcome from any member's commit announcement.

## Measurements

All are from the simulation, with 20 ms to the nearest region and 200 ms for a catalog call.

| Fault, 20 seeds each | Longest gap between acknowledgements: minimum, median, maximum |
|---|---|
| Primary killed | 2.27, 2.32, 2.37 s |
| Primary paused | 2.57, 2.62, 2.67 s |
| Home backup killed | 2.17, 2.27, 2.33 s |
| Remote member killed | 2.25, 2.30, 2.40 s |
| Remote member paused | 2.22, 2.30, 2.40 s |

Two seconds of that are the detection, which is chosen so that repeated pauses of 1 s change nothing.

## What the tests found

`IngestRandomFaultTest` runs two sources that send different rows for the same spans, through crashes, power losses,
empty and rolled-back disks, pauses and splits. Its first 30 seeds passed. Of the next 600, 12 failed:

- **Files of a deleted copy came back after a power loss**, and their uncommitted entries became part of the next copy's
  committed history. This gave wrong rows. Each copy now has its own directory.
- **A torn file header** read as format version 0, which was reported as a wrong version, and the member never opened.
- **A receipt from a term that died with its primary's disk** was never settled if the surviving term had the same number
  and a smaller nonce. The source now resends such segments to the current primary.

The random test is weak on the trust rule. With the catalog confirmation removed, or with two restarted members allowed
to vouch for each other, its 35 default seeds still passed. `IngestDurabilityTest` caught both, with 1 and 4 failures.

The whole-cluster simulation added two findings. A member with a full disk kept answering heartbeats and was never
replaced. And a set change that was proposed during one split was committed when a later one healed. A primary whose
catalog call has failed now sends an empty transaction until one succeeds, and only then probes and proposes again. The
first proposal can still commit late, within the catalog's 10 s timeout.
