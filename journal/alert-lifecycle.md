# The alert lifecycle

## Problem

Every correction is an undo followed by rows, most of them unchanged. A subscriber that acts on events dumps a voltage buffer twice,
and sees a retraction in between. Three things in the event stream defeat the obvious comparison of an undo with the next event:

- A replacement is cut into events of about 4,096 rows, at edges that differ from those of the tentative segments.
- Late input moves result times. A session that gains one row ends later, in a span that may become stable minutes afterwards.
- After a reconnection all tentative rows are void, and return newest first.

## When to withdraw

The rejected options were ruled out by counterexamples, which are now in `lifecycle-cases.json`; they were not built.

| Option | Counterexample |
|---|---|
| At the undo, unless the next event has the id | A replacement in several events. |
| When the undone span is covered again | A result time that moves forward; a row that one revision removes and the next restores. |
| When the stable frontier passes the row | A result time that moves forward. |
| When the query is stable again | With one of 60 sites usually down, that may be never. |
| **When the stable frontier is a delay past the row** | Only a move by more than the delay. The id is remembered, so it still triggers once. |

So the state machine ignores undos. Each tentative event replaces its own span, and nothing has to know about reconnections. The
price is a withdrawal that is 30 s late in event time, and none during an outage. The 30 s is a judgement, not a measurement. The
planner could prove a delay of zero for a key that contains the window's end; that is not built, and `--withdraw-after` sets it.

Several tentative rows can share an id. Reporting each as it arrives would repeat `updated` at every reconnection, so an alert's
value is its latest row by result time, which a replay in any order leaves alone. Each stable row gets a `confirmed`, so a
coarse key loses no row.

## At most once, and every alert ends

Saving the state before acting loses the event's remaining changes in a crash; saving it afterwards repeats triggers. The file is
therefore an outbox: it logs the event, then counts of acknowledged changes, and a replay of the log regenerates the rest. A change
is printed, acknowledged, and only for a trigger synced, before the command starts. A crash costs at most one trigger and no
confirmation. The command's input is an unlinked file, since a pipe would give it a truncated alert if the subscriber died.

"Once per id" and bounded state conflict. Forgetting ids by age would retrigger a quiet query for no gain, so the bound is a count:
1,000,000 ids, or 9 MB. The log is compacted when it outgrows the snapshot.

## Measurements

`python/benchmark.py --alerts`, three runs on a 32-thread machine that other work saturated, including the JVM's start:

| Command | Alerts | Alerts/s | State file |
|---|---|---|---|
| `subscribe --state` | 500,000 | 57,160; 60,617; 61,428 | 9.7 bytes per alert |
| `subscribe --state --exec true` | 2,000 | 148; 163; 215 | 55.5 bytes per alert, before any compaction |

`python/tests/test_faults.py` runs the command line and the Python client through a split, its correction and two `SIGKILL`s each,
on six nodes. Its nine transients include an unchanged, a brighter, a moved and a vetoed one. Each triggers once.

## Durations from the plan

The 30 s and the two counts (1,000,000 ids, 10,000 alerts of a tolerance) were guesses, and each gave a wrong change when it was wrong: a
false `withdrawn`, or a second `new`. `AlertTimingAnalysis` now derives both durations.

| Question | Options | Choice |
|---|---|---|
| Where the bound comes from | Store it when planning; plan the SQL again; analyze the stored plan | The stored plan, so queries of earlier releases need no migration. `TimeAnalysis` learned the partial and final phases. `QueryVerifier` checks each column's bound against the rows of every SQL test, and that placement does not change it. |
| When to forget | As soon as the retention has passed; only beyond the earlier counts | Beyond the counts. A replacement with a longer veto emits a key again that the first plan had proved final. |
| At the limit | Evict; an index on disk; fail | Fail before the event is applied. The limit is twice the count, so that a full state of an earlier release, whose ids have no time, still continues. |
| A session with no time in the key | Keep 30 s; refuse to subscribe; never withdraw | Never, with a notice. No finite delay is right, and a refusal would stop the alerts of an upgraded site. Such a subscriber needs `--withdraw-after` to get retractions. |
| Equal ids for all subscribers of a tolerance | Impossible for `new` | Each change also has the row's own id. |

The retention is part of the snapshot. A log counts acknowledged changes, so one of an earlier release must replay with eviction by count.

A command that exits with 126 or 127 had already been acknowledged, with up to 15 others. Logging its exit in the state file would miss a
command that outlives the subscriber, so the launching shell stores the alert itself.
