# U55: A late row in a one-way split, and unrelated tentative output in a long split

Status: not reproduced, and not diagnosed; each was seen once, in the runtime that has since been replaced

- **Found by** a model that read the journal.
- **The late row.** At 139d642, `bench faults --seed 968973` failed one `FRESHNESS` check in a `ONE_WAY_SPLIT` at 28% CPU. The [run's](../independent-check.md) worst latency was 3.7 s, and no row was wrong or lost.
- **The tentative output.** Six subscriptions that read nothing from the cut-off region were tentative 281 s into a 10-minute split. Simulated splits of 300 and 330 s did not reproduce it ([K32](K32-slow-correction.md)).
- **Check.** `bench faults --seed 968973 --nodes-per-region 2 --rate 2000 --faults ONE_WAY_SPLIT,PARTIAL_SPLIT --duration 120s`, once on 4 cores, had five one-way splits and no violation. The worst latency was 2.2 s.
  That is a fifth of the original load. A 10-minute `region-split` has not been repeated.
- **Test.** `NetworkFaultTest.queryThatReadsNothingFromACutOffRegionStaysStableForTenMinutes` passes, so no timer or counter of the simulated protocols causes the tentative output.
  It cannot show a shortage of CPU, which that run's journal suspects. No test can be expected to fail, since neither symptom has recurred.
