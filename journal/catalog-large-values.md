# Large catalog values

## Problem

MicroRaft sends no heartbeat to a follower while a batch is unanswered, and repeats the batch after 250 ms. A 3 MiB entry takes 1.3 s at
20 Mbit/s, so each leader was deposed by it. A snapshot was one message too, and Raft shared its connection with all RPCs and watches.

| Test in `LargeValueTest` | At b29907f |
|---|---|
| `threeMebibytesCommitOnASlowLinkWithoutDeposingTheLeader` | The leader was deposed, in 5 of 5 seeds |
| `largeSnapshotReachesAVoterOnWhichTheMajorityDepends` | The leader was deposed |
| `transactionIsAtomicIfTheLeaderIsLostMidway` | No commit within 18 s, in 1 of 4 cases |
| `smallTransactionsCommitWhileALargeOneIsInProgress` | 16 MiB were refused as a malformed request, by Jackson's limit of a string, although the catalog may have 24 MiB |
| `heartbeatsDoNotQueueBehindALargeRequest` | Written later. With Raft on the `CONTROL` connection, the leader is deposed. |

## Options

| Option | Outcome |
|---|---|
| Large messages on a second connection, with synthetic heartbeats (not built) | The leader survives, but MicroRaft still repeats the batch, and a change of an ingest replica set waits behind it in the log. |
| The leader cuts the transaction (not built) | The submission is still one large RPC, repeated after each election, with a timeout that depends on its size. |
| The submitter cuts it, and submits each part like a small transaction (chosen) | Hedging, deduplication and timeouts work per part unchanged, and a new leader continues where the old one stopped. |

Small entries are not sufficient: a batch has up to 33 of them, so the transport cuts it to 128 KiB. Snapshots use MicroRaft's chunks,
and are still stored as one record. Raft has its own connection, because a voter also forwards scripts of up to 16 MiB.

## Cost

One message per round trip limits the throughput, also on a fast link. In simulated time at 20 Mbit/s, 3 MiB reach every node in 2.3 to
2.4 s with three voters 20 ms apart, against 1.3 s for one transfer, and in 13.4 s on the 12-region ring. Larger messages would be faster
there, but four followers behind one 20 Mbit/s uplink then take most of the leader timeout per round. Idle traffic of 300 nodes rose from
1,767 to 1,781 frames/s.
