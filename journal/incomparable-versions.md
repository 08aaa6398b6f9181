# Incomparable versions at the subscriber

## Problem

Versions of a span were ranked by one weight, the number of absent sites. When a split moved so that a subscriber reached the other
replica, it fetched that replica's tentative history, which lacked fewer sites but other ones. Correct rows vanished for up to 31 s, in 4 of 9
runs on real processes. Refusing such a version makes the rows late that only it has.

For replicas that no node joined, [bridges](partial-views.md) let the subscriber carry sealed connections between them. They covered 2 of 650
triple-fault seeds, for a second transport, a cipher, a secret that proved any node's name, and special cases for
[removed nodes](removed-nodes.md).

## Decision

The subscriber keeps, per span, each version whose set of absent input contains no other's (`VersionMerger`). The first is in its feed and
the others in overlays, which spill like it. Bridges are deleted, so promise 1 no longer includes a row that combines both sides.

| Event for two versions | Verdict |
|---|---|
| Overlapping tentative spans, with a version id on `undo` | Rejected. A released program would drop both on an undo, and the lifecycle replaces by span. |
| A new event type, or the further rows in a new field | Rejected. A released program would never see those rows. |
| `missing` on each row | Rejected. A list can name a hundred sites, and an empty version would name nothing. |
| Undo, then one event with the union of the rows and of `missing`, and an added `versions` | Chosen. A released program gets all rows, and a `missing` that is true for each. It can see two rows of one group. |

- A second version that adds no row causes no event. Most spans of an alert query are empty.
- The status names what the oldest version lacks. With the union it would change twice per span, since the versions arrive apart.
- An alert has one row, so it keeps the oldest version's. The state file has a new record type. The Kafka publisher logs the rows in an
  order that gives the same state, so its format is unchanged.

Removed: `Bridges`, `BridgeOffer`, `BridgeOffers`, `BridgeMessage`, `SealedConnection`, `FrameCipher`, two services and `bridge.secret`.
Subscribers no longer use weights, ties or `RecentVersions` to select a version.

## Tests

With versions still ranked by weight:

| Test | Failure |
|---|---|
| `IncomparableVersionsTest.movingSplitRemovesNoDeliveredRow` | `TentativeReplacement`: `[19.5, 19.75)`, delivered at 19.84 s without r3, r4 and r5, was replaced at 22.72 s by a version that lacked other input. |
| `IncomparableVersionsTest.eachVersionOfAnAggregateNamesWhatItLacks` | No event had two versions. |
| `PartialSplitTest.subscriberGetsTheRowsOfReplicasThatNoNodeJoins`, without bridges | `Freshness`: the second replica's row was due at 19 s and arrived at 22.84 s. |

On real processes, the moving split kept all delivered rows in 10 of 10 runs, each with 6 to 19 events of two versions.
Seeds 1 to 300 fail for the same 8 seeds before and after the change. Deleting bridges alone added no late seed to the first 150.

## Wrong guesses and limits

- The invariant first required that a replacement counts every tuple that the old row counted. 7 of 150 seeds failed. In those that were
  traced, both versions named the same site as absent but had different parts of its input, as when two replicas revise during a backlog.
  `since` cannot order them: it is a minimum over sites, and it also moved backward in revisions with more rows. Keeping both versions whenever
  their rows differ would double the groups of a long window whenever replicas see a site fail at different times. So input is compared by site,
  and the invariant exempts the sites that both versions name. An exact rule needs labels with spans.
- An entry without sites looked like a whole region, and failed 2 seeds. It stands for streams that a scan does not know yet, so it is the least absence.
- Seed 211 still loses rows: a replica that has not learned of three added sites omits them from its label. Membership in the stream would fix that.
- A reconnection over HTTP and the replacement of a query discard the held versions.
