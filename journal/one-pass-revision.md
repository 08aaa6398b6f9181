# A revision follows its changes in one pass

## Problem

A span should be computed early, at its deadline and finally. In 102 of 288 overload seeds some budget failed, nearly always this one.

- **Stages.** Each changed segment started a revision that ran through the lookback to the live edge, and the next segment started another. Each was a change for
  the next stage. A revision also carried the send time of its newest change, so old spans looked recent downstream.
- **Scans.** Both chains fetched the same span, and a fetch that a timeout had ended was computed again.

## Options

| Option | Verdict |
|---|---|
| A lane that always trails at the deadline | With a long lookback it never reaches the tentative lane, and doubles the work for good. Every revised row is also as late as allowed. |
| At most one revision of a span | Two sites that lag by different times need two, and both sites' rows are due. |
| The lane stays, and takes changes that arrive ahead of it. It runs beyond them once they pause. | Chosen. |
| A [log of scan output](scan-replicas.md#a-log-of-scan-output) | Not needed for this. Repeated fetches concern the last few MiB, which the cache of recomputed output holds. It now serves every scan. |

The wait for further changes ends a quarter of a deadline after the last one, but no later than 9/8 of the deadline after its input was sent.
The second limit keeps the waits of eight stages from adding up.

## Results

Each row includes those above it. The soak is seeds 7000000 to 7000999.

| Change | Overload seeds that fail at 70% | Late seeds of the soak |
|---|---|---|
| Before | 102 of 288 | 12 |
| Every scan's recomputed output is cached | 62 of 192; none for recomputations | |
| One pass, a send time for each step, and no second revision for input older than the bound | 26 of 144 | 12 |
| No second revision for input that arrives after 5/4 of the deadline, or within three deadlines of an overload; and [long lookbacks](long-lookbacks.md) | 12 of 160 | 14 |

`FragmentTest` has a case for the single pass and one for the second revision.
