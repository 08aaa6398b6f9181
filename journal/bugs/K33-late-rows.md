# K33: some simulated runs miss a time bound

Status: open

**Found by** the project's soak: 29 of 1,500 seeds missed a bound. A review by a model reproduced the late row after a site is added.

**Fixed part.** After a fence, a stage discarded its feeds and its tentative lane, and fetched the lookback again. If a site was
silent, rows were up to 3 s late. The fix of N3 extended that to every `CREATE STREAM`. The stage now keeps its feeds and lanes,
and replaces only the receivers. `AddedSiteFreshnessTest.rowsStayFreshWhileSitesJoinANewOrExistingRegion` shows it.

**Failed attempts.** An [earlier one](../soak.md) kept a feed that had ended, and gave wrong stable output. So feeds are kept only if
none of the new stream's region has a stable segment beyond its start. A draft of this fix failed a query, because lineages
identified channels by index. They now use names.

**Open part.** Otherwise the stage still starts over, for example if the region had only closed streams. The other causes are [below](#causes-in-the-soak).

**Test.** `AddedSiteFreshnessTest.rowsStayFreshWhileASiteJoinsARegionWithOnlyClosedStreams` is expected to fail. Its row was 0.9 to
1.6 s late in each of 10 seeds.

## Causes in the soak

Before the checks of C1 to C6, 18 seeds of `soak 8810000 1500` failed.

| Seeds | What was waited for | Outcome |
|---|---|---|
| 9 | A correction or replay with steps of 1 to 3 rows. A simulated recomputation takes about 20 ms per block, whatever its size. | Open. Only throughput helps: all 9 pass with `--default-capacities`. |
| 4 | Live rows queued behind the revision of a backlog, on a connection with 2 to 4 KiB of credit. | `LiveBroadcaster` sends revisions of old output last. Three pass; 8811419 still has a brief `stalled`. |
| 8811455 | A failover left a gap in a feed, which was fetched only as backlog, seconds later. | `BacklogFetcher` fetches a gap at once while its deadline has not passed. |
| 8810390 | The status | Fixed as [N442](N442-stable-with-old-output.md). |
| 8811050 | After a restart, fetched input within the lookback is not revised while only uncommitted input blocks the stable lane. | Open |
| 8810615 | Behind a source whose clock is ahead, a revision ran ahead of some of its inputs. | Open |
| 8810182 | Segments that were in flight to a slow primary did not reach the remote member when the home region lost power. | Open |

The stricter checks add two open classes. A replica with an old catalog names only unknown streams, and not the site that was added. The status can
also be wrong for a moment: `stalled` on a saturated connection, or `stable` at a subscription that has had no live output yet.

**Tests.** `LiveBroadcasterTest.liveSegmentOvertakesTheRevisionsOfOldOutput`, and seed 8811455 of `AllFaultsSimulationTest`.

**Now.** That case passes. Seed 10161 passes since [N2920](N2920-empty-steps-before-a-dense-timestamp.md), and two causes beside a clock that is ahead are fixed as N2923 and N2924.
Seed 96001963 of `LatenessSimulationTest` is expected to fail. [N2131](N2131-failing-soak-seeds.md) has its cause.
