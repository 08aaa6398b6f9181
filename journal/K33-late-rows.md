# K33: some simulated runs miss a time bound

Status: open

**Found by** the project's soak: 29 of 1,500 seeds missed a bound. A review by a model reproduced the late row after a site is added.

**Fixed part.** After a fence, a stage discarded its feeds and its tentative lane, and fetched the lookback again. If a site was
silent, rows were up to 3 s late. The fix of N3 extended that to every `CREATE STREAM`. The stage now keeps its feeds and lanes,
and replaces only the receivers. `AddedSiteFreshnessTest.rowsStayFreshWhileSitesJoinANewOrExistingRegion` shows it.

**Failed attempts.** An [earlier one](soak.md) kept a feed that had ended, and gave wrong stable output. So feeds are kept only if
none of the new stream's region has a stable segment beyond its start. A draft of this fix failed a query, because lineages
identified channels by index. They now use names.

**Open part.** Otherwise the stage still starts over, for example if the region had only closed streams. The other causes of late
rows, statuses and corrections in the soak were not examined here.

**Test.** `AddedSiteFreshnessTest.rowsStayFreshWhileASiteJoinsARegionWithOnlyClosedStreams` is expected to fail. Its row was 0.9 to
1.6 s late in each of 10 seeds.
