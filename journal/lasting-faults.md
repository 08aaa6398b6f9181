# Faults that last or combine

## A cut-off region without ingest members

**Problem.** A region that was cut off and lost both home members delivered nothing until healing, although its source, replica and subscriber ran.
It cannot record a new replica set, since the catalog is on the other side.

**Decision.** Sources and readers each compute five candidates in the region, and turn to them when no member is readable. The first that answers keeps the live
segments as offers, and reports nothing as committed. With real processes, 0 of 65 rows were then late, and the record was exact 9 s after healing.

**Rejected.** Candidates in the reader's own region for every partition: in a split of 12 regions, each node would open 55 more sessions.

## Full disks

**Problem.** A silent site suspends trimming. In 270 s at 2 MB/s per site, five of six disks of 450 MiB filled: each full member was replaced, which copied its log
to the next node. All queries stalled, and the returning site could not commit.

| Rule | Without it |
|---|---|
| The last 192 MiB are for segments that are at most a minute ahead of the slowest stream (`SpaceGuard`) | Healthy streams are contiguous, so they use up the reserve |
| The lead shrinks with the reserve | A site that falls silent just then finds it used up |
| The log stays in time order until the refused input is in it | Each chunk gets a live segment, none can be trimmed, and the backlog fills the disk again |
| Offers expire after 6 to 12 s, and readers stay (`OfferExpiry`) | Discarding all offers at a size limit would reset the readers every few seconds |
| Readers are reset when the log covers an expired offer | A reader could confirm rows that differ from the committed ones |
| A newcomer needs room for the log | The shortage spreads |

In the same run, no disk then passed 236 MiB, and 0 of 530 rows were late. With sources that resend the oldest segment first, the record was exact and stable
43 s after the site's return.

**What remains** ([N4300](bugs/N4300-newest-first-resend-after-full-disks.md)). A source that resends its newest segment first, and nothing else until that is stored, never recovers if its backlog exceeds the disk.
Only dropping the columns that no query reads from expired chunks would admit it.

## Slow members

A member is slow if the lag of `SyncMonitor` exceeds the failure timeout again and again for 10 s, and no other member's does. That lag already compares with the
fastest peer and excludes delays of the event loop, so an overload replaces nobody without any signal from the queries. A saturated link is not detected:
if the home region's uplink is the cause, a replacement adds a copy of the log to it.

## Tentative history

Tentative output is not synced. A restarted replica copies it from a peer (`TentativeHistoryCopier`), which costs nothing while healthy. Syncing it would cost writes
throughout an outage, and computing it again would compete with live rows. It is still lost if all replicas restart together.
