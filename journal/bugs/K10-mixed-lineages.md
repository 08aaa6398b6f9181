# K10: A stage combined different tentative versions of its producer

Status: fixed

Known from [fork-and-rejoin](../fork-and-rejoin.md), and shown on real processes by the recovery tester, a model: under a moving split, the
cumulative counts of a staged query decreased.

## The check that hid it (C1)

`Stall` accepted any tentative row of most templates. It now requires that a version without absent input has only expected rows, and checks three
new chains of up to eight stages. Each of their stages recomputes its producer's sum and counts the differences, which no input causes.
`soak 1 48 --chains` had untrue rows in 27 seeds. Still unchecked: incomplete versions of the other non-monotonic templates, and the
benchmark's tentative values of `transient_alert`.

## Cause

`Feed.accept` chose a version for each span. One lookback could hold two replicas' output, a revision and its predecessor, a stable
prefix and an older tentative suffix, or a gap.

## Options

| Option | Verdict |
|---|---|
| Fuse the stages that could mix | Not built. `transient_alert` would have two stages. |
| Tag segments with the lane that computed them | Not built. Replicas with equal input would count as different, so each failover would recompute the outage. |
| Tag segments with a hash of the absent input | Chosen. See Lineages. |
| Revise every changed span of a chain at once | Tried. An overload then computed a span 5 times, against a budget of 3. Only spans that affect the newest result are urgent now. |

## Costs

- Rows that would mix lineages are withheld. In `MixedLineageTest` a five-stage chain with a 60 s frame resumed 3.0 s after a split moved.
- If no reachable replica has a continuous history, as after all replicas of one partition were unreachable, a stage has no tentative rows until its
  chain is reset. The event names the fragment as absent. This is the open bug [N202](N202-withheld-tentative-rows.md).
- Of the 48 seeds none has an untrue row now, but 5 miss a time bound. The late rows that were examined were up to 1.8 s late. No seed had reported a late row before.
- A consumer spools the tentative output of every replica of such a producer. A segment's message has 9 more bytes, and 16 for each change of its hash.

## A stall that the fix exposed

In seed 42, with 4.6 kB of credit, the additional revisions saturated the live connections, and the stable frontier stood still for 400 s.
`LiveBroadcaster` announced its frontier only at the end of its history, which such a connection never reaches. It now announces it first to a subscriber
that has fallen behind the history. The seed is still late, but no longer stalls.

## Tests

`MixedLineageTest`, `LiveBroadcasterTest`, and `australis soak --chains`.
