# The catalog on MicroRaft

## Problem

The catalog needs consensus, must run deterministically on the injected scheduler, storage and network, and must commit
an ingest set change within about 3 s of a fault that may also have taken its leader. MicroRaft 0.9 takes all of its
dependencies as interfaces. Three of its assumptions do not hold here: a flush blocks, heartbeats are whole seconds, and
a member never loses its disk. All figures are in simulated time on the 12-region ring with five voters.

## Asynchronous flushes

The store's methods return at once. Every outgoing message, hello, response and delta waits until the earlier writes are
durable. All state is in one file, so a power loss keeps a prefix, and no observer has seen the rest. Pausing MicroRaft's
executor during a sync was considered; it adds nothing, because a handler sends its response in the task that flushes.

## Election time

The time from isolating the leader to the commit of a transaction submitted at that moment, over 500 seeds. 10 s is the
timeout of the submission.

| Variant | Median | p99 | Worst | Runs over 3 s |
|---|---|---|---|---|
| Real clock, 1 s heartbeats, 2 s timeout | 2,501 ms | 7,278 ms | 9,703 ms | 129 |
| Clock four times as fast: 250 ms heartbeats, 1 s timeout | 2,216 ms | 10 s | 10 s | 142 |
| Fast clock, and 400 ms of election jitter | 1,835 ms | 3,982 ms | 4,548 ms | 29 |
| Fast clock, and `ElectionFilter` | 1,789 ms | 2,044 ms | 2,084 ms | 0 |
| All three (chosen) | 1,789 ms | 2,043 ms | 2,084 ms | 0 |

The fast clock alone makes the tail worse. It also shrinks MicroRaft's fixed 100 ms of election noise to 25 ms, far
below a round trip, so a split vote repeats. `ElectionFilter` makes a voter that has just supported a rival ignore its own
pre-vote. The jitter gains nothing beside it in this test, and stays as the only way out of a split vote that does occur.

A transaction goes to every voter, with a random id. A follower holds it until it sees it in the log or becomes the
leader, so there is no leader discovery and no retry delay after an election. The state machine drops repeated ids.

## Lost and old disks

An identity is a node name and a random number. Founding the group needs every configured voter to report that it has
none, so an erased voter cannot mistake its state for a first start. The cost is that the first start needs all voters.
Founding by a majority was rejected: two erased voters and one that had never started would found a second group.

A rolled-back disk cannot be detected locally. Each voter remembers the highest term and log index that each peer's
messages have proved, and reports them in its hello. A restarted voter waits up to 5 s for those hellos. Waiting without a
timeout would be safe against any rollback, but with three voters, one lost region and one restart would then stop the
catalog for good.

The boot memory detects a rollback without a reboot. With a reboot, no rule can be both safe and available. Let A and B commit
an entry that C lacks, and let B then reboot with an older disk while A is silent. B and C have the same disks and messages as if
the entry had never existed, B had lost power and A were gone. They must elect a leader in both schedules or in neither.

| Option (reasoned, none built) | Outcome |
|---|---|
| After a reboot, wait for every voter | With three voters, one gone and one reboot stop the catalog, and with it the ingest set changes that the lost node requires. |
| Compare with the copies on other nodes | Narrows the case, but those that saw the entry may be silent together with A. |
| Commit on more than a majority | With three voters, no commit while one is gone. |

The timeout stays, and the manual lists it as a [violation](../docs/guarantees.md#known-violations).

## What the random fault test found

| Symptom | Cause | Fix |
|---|---|---|
| No commit for over 60 s after healing | The leader looks for the end of a follower's log one entry per round trip, and was about 270 entries ahead. Short logs, the first guess at a remedy, do not bound uncommitted entries. | Each message carries the sender's last index, and the leader is given the missing rejections at once. |
| `NullPointerException` in `RaftLog.getLogEntry` | A snapshot was requested before adding a learner, to shorten that search. From the source: a snapshot soon after another moves the head of the log backwards. | Snapshots are taken only at MicroRaft's own interval. |
| A message with a null target | MicroRaft acknowledges a snapshot to the leader even if it knows none. | The message is dropped. |

## Copies

Each node watches two voters, because a session takes 3 s to time out and an ingest member must learn of a new epoch
sooner. A delta is computed from entry versions, so voters keep no history. Idle, 300 nodes send 1,767 frames/s in all.

A description first asks the leader for its version, for at most 1 s. Confirming only `NOT_FOUND` was not enough: a table
exists before its new stream does, and a query name can be reused.

## Scripts

On 36 real processes, on a shared machine with a load average near 80, the 200 Sky Watch queries were committed in under
11 s, but the client reported a failure. Event loops stalled for up to 4.8 s right after the commit, and the session
timed out. Resending is not safe, so a script now has an id, and the client asks the same node for its outcome.

## A thousand nodes

Every node watched two voters, so a voter's connections grew with the cluster: 400 at 1,000 nodes. Watches now form a tree in
each region. Each starting node's empty transaction also made a new version, which every other node stored; it no longer does.

`LargeClusterTest` runs whole nodes without queries, and counts the frames that each sends per second of simulated time:

| Nodes | Mean | Largest |
|---|---|---|
| 144 | 7.3 | 40 |
| 1,008 | 7.4 | 52, at a voter that is also a parent |

Both leave out the 12 monitors, which ping each node of their region and so grow with its size: about 210 frames a second with 84
nodes. The voters also serve one request per node at its start, and `status` asks every node.
