# Fallback heads

**Problem.** In a 10-minute split of 12 regions into single ones, 328 of 420 subscriptions reached no chain and were stalled throughout, although the
sources of their own regions kept sending and 254 nodes were idle.

**Decision.** A node of the subscriber's region runs the whole plan on request, as a head without a stable lane (docs/architecture.md). It has no catalog
entry, checkpoint, ingest floor or digest, and the subscriber refuses anything but tentative output from it, so it cannot affect the record.

## Options

Measured with ordinary fused replicas as stand-ins, on one core with C1, 256 MiB, and one region's 43,500 rows/s.

| Option | Cost | Result |
|---|---|---|
| A chain in every region | 12 replicas of all state and of all input over the WAN | Stays available as `regions = ...` |
| Permanent heads over the local input | 0.30 to 0.44 cores per region, so 3.6 to 5.3 beside 8.4 | Rejected: mostly in regions without a subscriber, and a half split needs other regions' input anyway |
| Heads on request | Nothing while healthy. From the start until current: 200 queries 3.9 to 6.6 s in a cold JVM, 25 queries 1.2 to 1.5 s | Chosen, with 48 heads per host |

## Choices

- **Only a split starts a head by default.** An overloaded or paused cluster must not get more work. The kernel of such a node accepts a TCP connection,
  and that of a killed process refuses it, so `SplitDetector` counts only unanswered attempts. `fallback = 'always'` also covers dead replicas.
- **A fragment with one replica cut off and the other one dead counts as cut off.** Otherwise a region that loses its own replica in a split would stall.
- **Heads read only regions that answered at their start**, and add one only if it answers while no chain is reachable. Otherwise every host would pull
  all regions' history at healing, when the correction needs the links. `FallbackHeadTest` asserts that a host fetches no byte then.
- **A partition whose home region is cut off is not read**, even if its remote member is reachable. That member gets no new input, so its streams would
  only delay each step until the deadline.
- **`PlanFusion` fuses the stored plan** by reflection over the record components of plan nodes. No host loads Calcite, and a new node type needs no code
  there. `RandomQueryTest` compares the fused plan with the staged one.
- **History.** A lookback of up to 15 s is read before the first output, so a reachable veto always counts. A longer one starts with 7.5 s, and
  2 minutes follow. An hour would be 157 million rows per region, from members that are logging the outage.

## What failed

- A head that had started but had no output yet made a new subscription report `stable`. The status is now `tentative` whenever a fragment is unreachable.
