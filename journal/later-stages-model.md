# A model of lanes across stages

The protocol that was built is [another](lane-trees.md), and the model has been deleted.

## Problem

Queries of several fragments are to run on heads too: the head decides what is absent, and each later stage is a function of lane and span.
The design had four rules for that, reviewed only on paper.

1. Each replica follows the lanes of both heads, from either producer, and drops duplicates by lane and span.
2. It keeps the newest checkpoint that is not after any reachable head's stable frontier. If it lacks a parent's state, it asks for a lane from empty state.
   Producers keep each lane's output.
3. The head sends other fragments their scan output inside the lane. A replay job fills a gap in their stable input.
4. Any fragment that reads a scan takes the head's role while no earlier one is reachable. A stage with several producers asks for a lane without an unreachable fragment.

`models/later_stages.py` is these rules as corrected below. Spin was not tried: freshness needs time, and ten replicas with lane tables are far beyond the bounds of the other models.

## Counterexamples

Each is a value of `Bug`, and `models/check.sh` prints a seed that shows it. They were found by reasoning while the model was written, and then confirmed by it.

| Rule | `Bug` | Counterexample | Violates |
|---|---|---|---|
| 4 | `OMISSION_KEEPS_STATE` | `right` becomes unreachable, and `join` continues its state without it. `join` has then read a prefix of `right`'s output, whose open windows would have had further rows for any subset of the input. Also, the head's stable lane has moved on, so `join` can never reach that fork. | Truth |
| 4 | `OMISSION_IGNORES_HEAD` | `left` reaches only head A and `right` only head B. Both are reachable, so `join` asks for nothing, but they have no lane in common. | Freshness |
| 4 | `ROLE_ONLY_WITHOUT_HEAD` | The head is reachable but cut off from the notices, which `join` reaches. Nobody reads them. | Freshness |
| 2 | `REQUEST_ONLY_WITHOUT_STATE` | A stage returns after a long outage. It has every parent state, or the head is stable and has no lane at all. It replays in order, and live rows wait. | Freshness |
| 2 | `CHECKPOINT_PASSES_FORK` | During a correction the head's stable frontier passes the fork of a live lane, and so does the checkpoint. A stage that restarts cannot rebuild that lane. | History |
| 2 | `DISCARD_WHEN_HEAD_IS_STABLE` | The head catches up before a later stage does, and discards its lane. That stage continues from empty state, although nothing but a site had failed. | History |
| 3 | `SCAN_OUTPUT_BYPASSES_STAGES` | The head reaches `join` only through `left` and `right`, so scan output that it sends directly never arrives. A relay would usually hide this, but not after the head has died between its two sends. | Freshness |

The model itself found two faults in the first correction of those rules.

- A stage that asks for a lane as soon as it is one step behind does so after every short outage. It needs some slack.
- With a single checkpoint, held at the fork, a stage that restarted just after a correction replayed all of it again, and could not follow the next fork for 45 ticks. It needs two checkpoints.

## The corrected rules

1. **Status.** Every stage forwards each head's status: its stable frontier, its foremost frontier, the streams that it reads, and its lanes with their ancestry. A *route* is a
   head and the set of fragments through which that status did not arrive. A stage adds to that set each producer that forwards no status of that head.
2. **Following.** A replica runs every lane of every head, from either producer, and drops duplicates by lane and span. It does so even while its own stable lane is current, because
   a consumer may lack the stable output of another producer. A lane's id includes its head's incarnation.
3. **Scan output** for a later stage travels inside the lane's steps, through the stages between. A replay job fills a gap in its stable input.
4. **Forks.** A lane starts from the state of an ancestor that has not passed the fork. Otherwise it is rebuilt from the root of its ancestry: empty state, or the stable state at that time.
5. **Checkpoints.** A replica restarts from its newest checkpoint. It also keeps the newest one that is after neither a reachable head's stable frontier nor the root of a live lane, with the input from
   there on. That one does not advance while no head is reachable.
6. **Lane output.** A producer keeps a lane's output while that lane or a descendant lives.
7. **Demand.** For each route whose frontier its stable lane has not reached, a replica repeats one of two messages upstream, and each stage forwards them.
   - If it has a current lane with that route's omissions, it names the one with the longest history as in use.
   - Otherwise, once its stable lane is later than its slack, it requests a lane with those omissions that is newer than its first request. The reason does not matter: no parent state,
     a long rebuild, a backlog, or an unreachable producer.
8. **A requested lane always starts empty,** at most one horizon back, on every stage. Equal requests share a lane. So `RequestLane` needs no `startsEmpty`.
9. **Discarding.** A head discards a lane only when its own stable lane does not need it, and no demand names it or one of its ancestors.
10. **The role.** A later fragment that reads a scan is a head while it reaches a stream that no earlier reachable head reads. Its lanes start empty, and omit its producers.

They hold in 3,000 seeds.

## Consequences for the implementation

- A request costs a round trip through the chain after the stage has noticed that it is late. `DelayBudget` reserves one way only. The model's bound includes the round trip, so
  the first rows after the loss of a whole fragment can be late unless the budget does too.
- Requested and retained lanes come on top of a head's four. The most lanes at one head were six, in 2,400 seeds of an earlier version of the model.
- History is still lost when a stage has lost all replicas of a producer, or must change to a head whose fork its checkpoints have passed. The label must say so. Where `LineageRole` finds no
  lookback over a lookback, a stage could omit a producer and keep its state; that is not modelled.
- If the partitions of a stage reach different heads, the subscriber gets one version for each, and none with both partitions. The simulation's `Reachability` would require that row. Relays make it rare.
