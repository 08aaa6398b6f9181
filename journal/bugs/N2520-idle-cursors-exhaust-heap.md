# N2520: a few idle cursors stop a node

Status: fixed. No release had it.

- **Found by** the tester of the clients, a model, on real processes.
- **Symptom.** The 7th idle cursor over a large window, or the 13th over a join with a reference table, ended a node of 256 MiB.
- **Cause.** Since [N2103](N2103-idle-cursors-held-slots.md) an idle statement yields its slot. It then counted only its last input slices, but also held the output of its step, the sorted copy of that, and its reference tables with their indexes.
- **Fix.** `Execution` records these outside the statement's quota, so no statement that ran is refused. An idle statement reserves them: from the sixteenth of the heap if it yields its slot, and from the [heap budget](../heap-budget.md) in either case.
- **Cost.** An idle cursor with such a step fails with `unavailable` when another statement needs its slot and an earlier one holds that sixteenth.
- **Test.** `SelectProcessTest.idleCursorsWithLargeStepsFailInsteadOfTheNode`.
