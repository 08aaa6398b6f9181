# K12: Delivered tentative rows can vanish

Status: open

Known from [incomparable-versions](incomparable-versions.md). The stable record is not affected.

## Fixed cases

| Case | Cause | Fix | Test |
|---|---|---|---|
| A replacement | The subscriber discarded its whole feed, and the replica that it then reached could lack that input. | It discards only what is beyond the boundary. | `HeldVersionsTest` |
| The Python client reconnects | It undid all tentative rows. | It stores them in a temporary database. An earlier version stays until one is complete, or has all of its rows and lacks no other input. | `test_held_versions.py` |

The docs of cc10a336 promised that undo of all rows. The client now undoes each span when it is replaced, which is an upgrade step.

## Open cases

| Case | Cause |
|---|---|
| Two versions name the same absent site | A label names sites, not spans, so `VersionMerger` takes any revision with an equal label. |
| A site is added | A replica that does not know the site omits it from its label. |
| A stage omits reachable input | It follows one of two incomparable versions, by their weight. |
| Another HTTP program reconnects, or Python does with rows beyond a replacement that is not yet stable | The next node does not know what was delivered, and an event does not name the version that produced it. |

No rule that selects one version at the subscriber can fix the first case. A sum of 5 and then of 3, with one label, can mean less input or a further
negative value, and the [lineage](K10-mixed-lineages.md) tells only that the inputs differ. Ordering them needs the absent spans of each site in every label.

**Failed attempt.** A prototype kept an incomplete version unless its own replica revised it, or the new one had all of its rows. In 31 seeds with splits and silent
sources, it kept a further version 4,061 times, each with rows that the other version lacked. Without it, those seeds lost no input, even without `exemptMask`, nor did
62 seeds with all faults. The rule also misses a replica whose own input shrinks. It was not adopted, and the check C5 keeps `exemptMask`.

Test, expected to fail: `VersionMergerTest.versionWithLessInputOfTheSameSiteRemovesNoRow`, for the first case only.
