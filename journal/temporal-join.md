# Temporal join

## Problem

`FOR SYSTEM_TIME AS OF` must see a version of any age. Every other operator has a finite lookback or is defined from the query's
start, and scans, spools and trimming relied on that. A catalogue is also silent for most of each hour.

## Where the history comes from

| Option | Verdict |
|---|---|
| Read versions from the query's start | Wrong: a catalogue that was loaded yesterday would be empty. |
| The scan emits a snapshot at the start | Not built. The scan would need state and an unbounded lookback, and each fetch recomputes a scan from empty state. |
| Start the whole query at the beginning | Not built. It reads 7 days of detections, or fails on trimmed ones. |
| A start for each step | Chosen. |

The scan of the versions and the stage of the join begin at `Timestamps.BEGINNING`; other steps begin as before. The scan stays
stateless, and the history is ordinary backlog. The stage's spool of a later producer begins at that producer's start, and has no
rows before it. Checkpoints, copying from a peer and corrections needed no change.

- A table with a key is never trimmed. Compaction would bound the log, but would make an old `start` wrong unless it had a limit in
  the catalog. It is not built.
- The consumer floor of the other tables is raised to their scan's start, so a catalogue that is far behind pins no older input.
- `latest` ignores the versions, which can be dated ahead.
- No filter is pushed into the scan: a version that fails it must still end its predecessor.

## A silent catalogue

Treating silence as "no change" would make stable output depend on a clock. So the source declares its next change with
`ingest --until`, and otherwise the output is tentative. A boundary an hour ahead would start a deadline, at which the stage would
declare the detections absent for that hour. Versions produce no row by themselves, so their segments lose their origin at the
stage, and do not end a stall. For that reason the scan is never shared with another use of the same table.

While the catalogue is behind, the stage spools its other input without eviction, as every stage with an unbounded lookback does.

## State

Each version has the end of its validity as an extra column, and the validity is two more conjuncts of the condition. So the
matching code, the value index and `LIMIT` are those of the other joins.

- Current versions are in runs whose sizes fall by more than half, each with one version of a key at most. A new version ends its
  predecessor through a second index on the key. Merging drops ended versions. A fork copies only the column of ends.
- A step of a backlog can hold thousands of versions of one key. Those that end within the step are grouped by lifetime in powers
  of 8, and each group is probed as an interval join. So a probe tests about 8 versions of a key per group at most.
- A mutable hash table was not built: a fork would copy it, and probes and versions would have to alternate row by row.

The figures are in `docs/sql-plans.md`.
