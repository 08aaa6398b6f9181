# Chains in all regions, and moving a running query

## Problem

In a storm, about 300 of 420 subscriptions have no chain on their side. A user had to list every region, and could change the list only by a replacement, which starts a new version.

## Options

None of the first two was built.

| Option | Verdict |
|---|---|
| A queue of single moves per fragment | A fragment has one replacement at a time, of two or three rounds of 10 s. Ten further regions would take minutes. |
| Store the target nodes, and reconcile | A replacement or a move for load would make the target wrong. |
| Add all new replicas at once, and mark replicas as joining or leaving | Chosen. A new replica is like one with an empty disk, and the marks follow a version when it is renamed. |

Both marks end by the proof of `EvictionChecker`, applied to a pair of replicas. A version that has ended or failed keeps its extra replicas, since each may have delivered its last rows.
`RelocationTest` covers expired input, lost replicas on either side, and statements during a move. The `--lifecycle` simulation does not draw the statement yet.

## The cost of all regions

One 30 s storm on 36 nodes and 22 cores, at the full load, with `--queries-in-all-regions 'transient_alert|pair_coin|cone_coin|counterpart'`: 91 queries and 1,182 subscriptions.
**It was overloaded from its first second, and failed the gate, since the stable output had not caught up when the run ended.** The nodes took 16 to 19 cores, against 7.5 by default, and the emulator and the harness the rest.

The wrong guess was that a chain of a selective query costs little. Its rows do, but the run had about 3,800 fragment replicas instead of 820, and 12 readers of each partition. Many traces of stalled
event loops are in `LaneDriver.updateLanes`. A later stage also follows the lanes of several heads; whether that cost grows with the square of the chains was not measured.
