# K12: Delivered tentative rows can vanish

Status: fixed, except for HTTP programs that discard their tentative rows, for which no fix is possible

Known from [incomparable-versions](../incomparable-versions.md). The stable record is not affected.

## Fixed cases

| Case | Cause | Fix | Test |
|---|---|---|---|
| A replacement | The subscriber discarded its whole feed, and the replica that it then reached could lack that input. | It discards only what is beyond the boundary. | `HeldVersionsTest` |
| The Python client reconnects | It undid all tentative rows. | It stores them in a temporary database. An earlier version stays until one is complete, or has all of its rows and lacks no other input. | `test_held_versions.py` |
| Two versions name the same absent site | A label named sites, not spans, so `VersionMerger` took any revision with the same or fewer sites. | See [absent spans](#absent-spans). | `VersionMergerTest`, `IncomparableVersionsTest.revisionOverLessInputOfTheSameSitesRemovesNoDeliveredRow` |
| A site is added | A replica that does not know the site names only unknown streams, which counted as the least absence. An absent site of that region also absorbed that entry. | The entry stays in the label. Such a version replaces only one whose rows it has, and is otherwise delivered beside it. | `VersionMergerTest`, `AbsenceTrackerTest`, `RevisionLabelTest` |

The docs of cc10a336 promised that undo of all rows. The client now undoes each span when it is replaced, which is an upgrade step.

Ruled out: Python takes a version whose label has only `backlog` or `uncommitted` as complete, as `VersionMerger` does. `InputChannel` gives a span the cause `backlog` only if its input has no gap.

Labels now have spans by stream, and only subscribers compare versions ([runtime-deletion](../runtime-deletion.md)).

## Reconnections over HTTP

No fix is possible at the node. Take two runs of one split, in which node B reaches only site b. In the first, a client has received a row of site a from node A. In the second, site a had no row.
The client then connects to B with the same cursor, which has only its stable frontier. B has the same state and request in both runs, and would have to send the row in the first only.
So the client must keep its versions, as the Python client does.

For Python and a replacement, take two runs with equal responses: the query's description precedes the replacement, and a tentative row beyond its boundary follows. The old version
produced that row in one run, and the new version in the other. After a reconnection, the first row must go and the second must stay. So a tentative event now has the `query_id` that its
node knew. Python also keeps its rows at a node that knows only an earlier version. Tests: `test_rows_of_a_replacement_that_is_not_yet_stable_are_kept`, which was expected to fail, and
`HttpApiTest.tentativeEventNamesAReplacement`.

## Absent spans

Without `exemptMask`, 4 of 93 random seeds lost tuples, and 11 of 50 whose queries were all windowed counts. Typically two replicas revise one window
while a backlog arrives, and the revision over less of it arrives last.

Each entry of a label now has the absent event-time spans of its sites. The subscriber discards a revision that only lacks more, and keeps both
versions if each has input that the other lacks. Three details were each found by failing seeds:

- A gap in a scan's feed lacks the whole pane that is open at its start.
- The partitions of a stage lack different spans, so there is a list for each fragment that reads the site. Their union left 12 of 15 seeds failing.
- A live segment can arrive inside a hole, so one span per site is not enough.

Afterwards 7 of 2,000 seeds lost a tuple, and 4 of those after a correction for gaps inside a pane.

**Cost.** A label has about 15 bytes more per region, reading fragment and span. It is sent when it changes. A stage also revises when only the spans of
its input have shrunk. An aggregate has two versions more often.

Sites that are often late make that cost large: [N443](N443-cost-of-absent-spans.md).

## Exact spans

22 of 5,000 seeds still lost a tuple. With only `TUMBLE` and `HOP` queries under crashes, splits and silence, 18 of 195 seeds did. In the traced ones, the two
versions had equal spans but different input. There were four causes:

| Cause | Fix |
|---|---|
| A stage applied the label of one segment to its whole lookback, although earlier segments came from a version over more input. | `AbsentSpanTracker` clips each label to the event times that affect the rows that were read. A step ends where the spans change. |
| A gap in a scan's feed counted for the pane that was open at its end, which arrives whole. | An absence counts only for the panes that end in it. |
| `Feed.labelAsImprovement` gave a revision the spans of the stored version. | The revision keeps its own. |
| Beyond 8 spans, the newest were joined, which are those that revisions change. | The oldest are joined. |

Afterwards none of 400 such seeds lost a tuple, those 195 included. Tests: `AbsenceTrackerTest`, `RevisionLabelTest`, and seed 34 of `RandomSimulationTest`,
which had failed since 49d23f87 tightened `TentativeReplacement`.

The WAN bytes of six `--chains` seeds changed by -2 to +2%. Two such seeds with under 16 KiB of credit passed before and fail now: 7710038 is late, and 7730004 is wrongly
`stalled`. Both kinds of failure were known, and neither seed was traced.

`AbsentSpans.clipEnd` could also keep an empty part, which the codec decoded as open-ended. That overstated a span, but never changed the named sites. Such parts are
now dropped (`LabelSizeTest`).

**Failed attempt.** A prototype kept an incomplete version unless its own replica revised it, or the new one had all of its rows. In 31 seeds
it kept a further version 4,061 times, and it missed a replica whose own input shrinks.

