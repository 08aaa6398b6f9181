# Replacing a query at a boundary

## Problem

`CREATE OR REPLACE QUERY` must give one record: the old SQL before a boundary B, and the new SQL from B on. A replica of the
old version that is cut off from the catalog, but not from its input, must not emit a stable row beyond B.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Swap the plan inside the running fragments | Stages, placement and checkpoints all differ between plans. |
| The new version copies the old record into its own log | It takes time in proportion to the record, and cannot start until the old version has reached B, which a silent site prevents. |
| Drop the old version and take its longest record as B | It needs an answer from every replica. |
| One catalog entry per version, a fence, and subscribers that read the versions into one feed | Chosen. Each version is an ordinary query to placement, recovery, trimming and stream creation. |

## Why it is safe

The fence is the one that stream creation uses. A consumer that knows the table's membership version v is limited to the time
of fence v + 1. One transaction raises the version, gives the old entry an end B at or after every fence time, and adds the new
entry. So a replica knows either both or neither: it stops at the fence or at B.

- The old version's limit is stored in its entry, not derived from the fence. A later stream resolves further fences, and
  would otherwise lift the limit.
- The old version remains a reader of its tables until it is durable up to B. A stream that is created beside a lagging sibling
  can start before B, and both versions then read it.
- A fence does not limit a scan whose streams were closed before it: that scan may have ended. If this holds for all scans, the
  statement is refused.
- A scan without any stream keeps the old version at its start, so it could never reach a later B. B is then that start.

## Windows at the boundary

Creating the new version with `start = B` omits every window that is open at B, and the old version does not emit those
either. Starting at B minus the lookback is still wrong for a window assignment without aggregation, whose lookback is zero.
So the new version keeps the old `start`, which the operators see, and only its input begins at B minus the lookback summed
along the plan. Where that sum is unbounded, it recomputes from the retained input: slow, but right by default.

## Subscribers

Reading the versions one after the other would deliver nothing fresh while a silent site blocks the old version. The subscriber
therefore connects a second receiver, live only, to the same feed. The feed already holds stable segments that arrive early,
and they are already delivered as tentative. Replicas announce the boundary in-band, because a subscriber with responsive
replicas rarely asks the catalog.

At first, that announcement also made the subscriber discard old output beyond B. A test with a split at the moment of the commit
then got no tentative rows at all: one replica had announced B, but the subscriber's node did not know the new version. The
announcement now only triggers lookups, at one node after another.

## Checks

`RandomReplacementTest` draws a query template, replaces it four times with random placement, three of them during a random
fault, and adds sites at a random time. Each version appends its number to the rows. Two connected subscribers, a resumed one
and a new one must equal the reference result, with the number of the version whose span holds each row.
Seeds 1 to 106 passed without trimming, and seeds 1 to 60 with a third of them on 7 s of table retention. With the lookback
halved as a planted bug, 3 of the 6 default seeds fail. The test does not check freshness during a switch.
