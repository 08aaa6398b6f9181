# U55: A late row in a one-way split, and unrelated tentative output in a long split

Status: open, not diagnosed; each was seen once, in an earlier version

- **Found by** a model that read the journal. Nothing was run for this entry.
- **The late row.** At 139d642, `bench faults --seed 968973` failed one `FRESHNESS` check in a `ONE_WAY_SPLIT` at 28% CPU. The [run's](../independent-check.md) worst latency was 3.7 s, and no row was wrong or lost. It is not known whether this still happens.
- **The tentative output.** Six subscriptions that read nothing from the cut-off region were tentative 281 s into a 10-minute split. Simulated splits of 300 and 330 s did not reproduce it ([K32](K32-slow-correction.md)).
- **Test.** None. The benchmark runs in real time, so its seed does not fix the schedule, and neither symptom has a known cause.
