# The states of a stage replica, and the interface to its runtime

## Problem

`StageReplica` had 803 lines, five flags and four nullable fields, and called the lanes, the input channels and the redo roles directly. A second runtime could not be added beside them.

## Decision

- The package `dataflow.stage` is the only contract between a replica and its runtime. The replica owns the checkpoints, the logs and the stops. A run owns the input and the lanes.
- `ReplicaState` has one type per state and the table of transitions. `StopRule` decides from the catalog and changes nothing. `ReplicaLifecycle` makes every transition.
- A peer's state that waits for its save is not a state. It would have doubled `Stopped` and `Failed`, so `CheckpointWriter` holds it.

`StopReason` carries the kind of a stop to the subscribers, which had compared the end of its message. A repair stores its version in `QueryEntry.repair`; only the decoding of an earlier catalog reads it from the name.

## Evidence

| Step | Seeds | Trace hashes |
|---|---|---|
| The interface | 30 plain, 6 `--chains`, 6 `--streams` | Equal |
| The interface | 8 `--lifecycle` | Different, for one intended change: a replica that copies a finished peer closes its input at once, not at its next poll. Equal with that line added to the old code. |
| The states | 24 `--lifecycle` | Equal |
