# Driving the soak's violations down

## Problem

About 1 seed in 100 failed, and the draw lacked ten kinds of fault. The goal was none in 100,000. It was missed: 93 of 141,857
fail. [The manual](../docs/simulation.md#results) has the current figures.

## Method

A profile was flat but for the invariants (18% of the samples). Caching the complete result and the reachability of equal
samples brought them to 6%. A seed costs 1.6 core-seconds. To find more failures per core-second, the middle rounds used a
harder draw, which is not committed: always three episodes of three faults, of up to 12 s.

Changes were measured in groups, and the query templates grew meanwhile, so no change has a figure by itself.

| After | Draw | Failures |
|---|---|---|
| The start | old | 5 of 600 |
| Ten more fault kinds | new | 17 of 1,000 |
| Relayed subscriptions, merging, stalls that last until input is confirmed | hard | 8 of 650 |
| Bridges, hedging to isolated members, the status machine | hard | 31 of 11,200 |
| Recent backlog revised as live, tentative scans on members with an old catalog | hard | 10 of 8,700 |
| Scans that start earlier, two corrections of `Freshness` | hard | 41 of 30,500 |
| The permanent stalls below | new | 93 of 141,857 |

## What it found

[Partial views](partial-views.md) covers relays and merging.

| Symptom | Cause | Change |
|---|---|---|
| A partition never committed again | A rolled-back catalog voter stopped waiting for a silent peer after 5 s, and could elect a leader that lacked a committed epoch | The boot memory records the voter's progress, and one that is behind it waits for all peers. A rollback together with a reboot is still detected only by a peer. |
| The catalog never elected a leader again | Inferred from the log: MicroRaft learns no term from a rejected pre-vote, so the longer log and the later term reject each other | The term is adopted, and the seed passes |
| A partition never committed again | Its primary could not read a damaged uncommitted entry | Opening a log truncates it there |
| A node could not start on a full disk | A file without a header remained from a failed creation | It is deleted |
| Rows were refused after a successful RESUME | A deposed primary answered from its old state | Such a refusal appends an entry, and holds only if that commits |
| A subscription was reset | The live history referred to a deleted spill file | It keeps its own reference to the bytes |
| The status was briefly `stable` | One of several missing sites returned | A stall's causes stay listed until output of newer input accounts for them |
| No `stalled` status | A new replica, a paused site or a slow replica's old report counted as input | None of them counts |
| Rows came only with the correction | Fetched or resent input was never revised in time, however recent | The last three deadlines of event time count as live |

## What failed

Keeping a stage's input channels across a change of membership, instead of restarting them, fixed five of six late seeds
that were rerun. It also gave **wrong stable output** in about 115 of 25,000 hard seeds, all with a closed site: the channel of
a region whose streams were all closed had ended, and missed a stream added later. It was reverted before it reached main.
Another attempt must discard each channel's content beyond the stage's stable frontier.

## Corrections of the checks and the simulator

- `Freshness` counted input as certain although its source stopped, or was cut off, before its pane's end was due.
- `Freshness` required rows that need overdue input which only a replica that has since failed had received.
- `Stall` required the name of a site that was created on the other side of a split, and a stall although a healed node was
  delivering what it had buffered.
- A machine without power retransmitted its stalled frames.
- A corrupt record may reset a session, as a full disk may.

A [review](review-of-checks.md) narrowed the first of these and removed the second.
