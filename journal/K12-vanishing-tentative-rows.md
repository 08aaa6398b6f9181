# K12: Delivered tentative rows can vanish

Status: open

Known from [incomparable-versions](incomparable-versions.md). The stable record is not affected.

| Case | Cause |
|---|---|
| Two versions name the same absent site | A label names sites, not spans, so `VersionMerger` takes any revision with an equal label. |
| A site is added | A replica that does not know the site omits it from its label. |
| An HTTP reconnection, or a replacement | The subscriber's held versions are discarded, and the replicas that it then reaches may lack that input. |
| A stage omits reachable input | It follows one of two incomparable versions, by their weight. |

No fix was built. The [lineage](K10-mixed-lineages.md) of a segment tells whether two versions have the same input, but not which has more. That needs
the absent spans in every label. Keeping both versions whenever their rows differ would show two rows per group in most outages.
The check C5 therefore keeps `exemptMask`.

Test, expected to fail: `VersionMergerTest.versionWithLessInputOfTheSameSiteRemovesNoRow`, for the first case only.
