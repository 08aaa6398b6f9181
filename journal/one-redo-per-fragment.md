# One replica redoes, and its peers copy

## Problem

Each chain fetched its own backlog, so every scan was recomputed and sent twice, and every stage redone twice. A replica
that had been isolated redid all 12 regions although its peer lacked only one, and waited up to 30 s first so as not to slow it.

## Options

| Option | Saves | Verdict |
|---|---|---|
| One recomputation sends to both chains | The second scan | The slower consumer paces both, and their spans differ. Not built. |
| Idle nodes and the remote member recompute too | Nothing; it spreads the scans | In `region-split` the scans of a 60 s split ended 5 s after healing and the stages 12 s after it, and in `storm` no core is idle. Not built. It would help on separate machines with few cores. |
| One replica redoes, and the others copy its state and output | The second scan, transfer, stage redo and spool | Chosen. A state is 9 MiB at most, where ten minutes of a query's input are up to 540 MB. |

## Design

The replicas choose from each other's reports, with no agreement protocol. If both redo, work is wasted. If both stand by, the
first resumes at the next report. The price: if the redoing replica fails, its peer starts from the cut, and the copied span
has no independent digest.

A copy used to go into a new generation of the store, with the whole retained output, and restarted the replica. That is too
much for a record of unlimited retention. Stable output is the same everywhere, so the missing part is now appended in place,
and the state adopted afterwards. Empty and trimmed replicas use the same path, and generations are gone.

## What went wrong

A redo that follows the commit has no input for moments, and reported itself as blocked. About 60 standby replicas then copied
it early in one run, and each fetched for itself for the next 6 s. A replica now reports that only after 2 s.
