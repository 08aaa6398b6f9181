# Correcting without going silent

## Problem

A replica that redoes a backlog cannot also answer live input with the same state. Freshness must hold during the
correction, also when only one replica is reachable.

## Options

| Option | Verdict |
|---|---|
| Replicas take turns to correct, as in Borealis | Needs two live replicas that can talk, and replays twice in sequence. Not built. |
| A stable and a tentative lane in each replica | Costs a fork of the state and two executions during a correction. Chosen. |

## What building it showed

- The fork is not the cost. Sealed panes and join chunks are shared, and no profile of a split showed it.
- The lanes need no state machine. With the *overdue frontier* D, the largest boundary older than the deadline, the
  output is late if the stable lane is behind D, and an input is missing if its live edge is behind D. "Wait for it again
  once it is back" follows without a rule of its own.
- The second execution is the cost, and it is a feedback loop: an overloaded node misses deadlines, forks, and has twice
  the work. See [cold-start-and-overload.md](cold-start-and-overload.md).
- A tentative lane that could skip no input only repeats the stable lane's work. So the stable lane first runs in the
  foreground up to its frontier, and is forked after that.
- Wrong guess: a tentative lane could stop as soon as the stable lane was within a quarter of the deadline. On long links
  a 1 s query never gets that close, and stayed tentative for good. The simulation found it.
