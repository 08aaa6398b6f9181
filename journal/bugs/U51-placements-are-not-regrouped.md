# U51: Stored placements are not regrouped after an upgrade

Status: ruled out, as a documented limit

- **Found by** a model that read the journal. Nothing was run for this entry.
- **Behaviour.** Queries that 8c515bd9 placed keep their nodes, so they share little input. An upgraded Sky Watch cluster would send [about 167 MB/s](../runtime-results.md) instead of 48.
- **Why no promise is broken.** The [upgrade steps](../../CHANGELOG.md) promise that such queries keep their nodes, give both figures, and ask for a check of the spare WAN bandwidth. Regrouping would be a new feature.
- **The other half.** An automatically replaced query is late once, until it has read its lookback. That is the cost of [K14](K14-stored-plans.md); see [N221](N221-upgrade-reads-long-lookback.md). This entry does not rule it out.
- **Test.** None.
