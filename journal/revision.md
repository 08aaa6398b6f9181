# Late input during an outage

## Problem

With 60 sites, one is nearly always down, so the stable lane is often blocked for long. Rows of a second site that was
slow or briefly cut off must still reach subscribers.

## Options

| Option | Verdict |
|---|---|
| Ignore late input until healing | Hides reachable detections for hours. |
| Operators that accept late rows | Every operator would be written twice. |
| Run the same operators again from earlier state | Chosen. A revision lane starts from a fork of the stable lane, or empty one lookback before the change. |

## What building it showed

Revision was meant for overlapping faults, but every healing needs it: the returning region's first segments land behind
the tentative cursor. So its cost shows in the plain `region-split` benchmark. Four rules came from profiles of that:

| Rule | Seen without it |
|---|---|
| After a revision, pause for four times its duration | Revisions every 50 ms took 12% to 21% of the samples on overloaded nodes, and kept them overloaded. |
| Wait until a burst of changes has ended, for a sixth of the deadline at most | Not measured by itself. A returning scan sends its recent history in about 20 segments, and each could start a revision. |
| Do not revise backlog while stable input is being fetched, or for 8 s while all input arrives | Revisions took 38% of the samples on the healed region's nodes, for spans that the stable lane replaced seconds later. |
| A scan does not revise the gap before its first tentative segment | It pushed a whole outage over the live connections. Consumers fetch such gaps. |

## Limit

A consumer keeps one version of each span: the one that lacks the least input. See [partial views](partial-views.md) for
how replicas get the same view, and when a subscriber merges theirs.

## Starvation by an input that is always late

A backlog revision could start only at a periodic check that found no live change. With one site 2.5 s late, every check found one,
and another region's backlog was not revised within 15 s in 3 of 12 seeds. It now also starts when a live revision ends.
