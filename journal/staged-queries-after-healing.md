# Late rows of staged queries after healing

## Problem

The eight-stage `transient_alert` queries had 3,274 of the 5,965 late rows of a 10-minute storm, and nearly all of a 60 s one.
They came in two groups: in the first 4 s after healing, and from 6 to 11 s. In virtual time with free CPU no row was late,
so two of the queries logged every offer and event on 36 real nodes.

## Causes

| Observation | Cause | Change |
|---|---|---|
| The head's own stage applied one event per 230 ms, with 8 queued, although each took under 1 ms | Each event was a task at the end of the loop's queue of computations. A head produces at least four per second. | These tasks come first. Events also no longer wait for the interval between two offers. |
| 4 s after healing, both heads started a tree with a stable root | Stable output stands still while the backlog commits, which the last stage took for a lasting outage. | A head reads history only while a stream is unreachable. |
| That tree replaced the running one at once, and was 3 s behind it | It counted as soon as it was offered. | A tree replaces another when its output has caught up. |
| Two requested trees ran on every replica | The routes of the two heads arrived 150 ms apart, and each caused a request. | The earlier tree replaces the other. |

## Figures

| | Before | After |
|---|---|---|
| Late `transient_alert` rows, 60 s storm on 36 nodes, shared machine | 1,122 to 1,908 in six runs of several builds | 0 and 16 in two runs |
| Age of the output at the last stage from 3 to 8 s after healing, two queries | Up to 2.8 and 3.6 s, in a 40 s storm | Up to 1.5 and 1.3 s |
| Tentative rows computed in 5 s while the backlog commits, in virtual time (healthy: 1,926). The rules for trees alone. | 3,183 | 1,590 |
| A middle stage whose nodes take 500 ms per pass over their computations, in virtual time. The priority alone. | 4.5 s behind after 8 s | Within `max_delay` |

The real run also applied up to 12 events per task. The priority gives the same order without long tasks, so that was removed.

## The request's round trip

The 16 rows were the first required ones, and 0.3 to 0.5 s late. The route reached the last stage after 1.1 s, the request reached the head after 1.9 s,
and the first 15 events, nearly all for input from before healing, then took 2.2 s. A stage that regains the route now requests the tree itself.

| | Request by the last stage | Early request |
|---|---|---|
| First output after healing, eight scattered stages 200 ms apart, virtual time | 2.59 s | 1.39 s |
| Start of the tree on 36 nodes, one query per run | 1.0, 1.5 and 2.0 s | 0.7 s |
| Late `transient_alert` rows on 36 nodes | 0 and 16 | 118, by at most 0.55 s |

The real run shows no gain. Its first required rows were due 0.5 s earlier after healing than in the other two, the head's loop needed 1.1 s for the first
step on the saturated machine, and the last stage also requested a tree from the other head, whose route it saw first.
It now waits up to 300 ms for the first chain's route. With that head 250 ms late, this cuts the tentative rows of the first 5 s from 6,825 to 4,850 in virtual time.

Two further storms with both rules had 230 and 112 late rows, by at most 1.6 and 0.8 s. Two with neither rule, of other builds, had 39 and 16.
The three runs with the early request all required rows from 0.45 s after healing, and the others' first late rows were due after 0.95 s; of the rows from then on, 0, 170 and 64 were late.
So real processes have not confirmed the two rules. No run since the first fix has had a late `transient_alert` row due more than 2 s after healing.

What remains is the number of events before the first required row, 15 to over 20, at about 100 ms each on a saturated stage with 24 queries.
A head with dense input warms up in steps of 250 ms, and the regions' first live spans begin 50 ms apart. Not tried: joining consecutive warm-up steps into one event.

## Late seeds of the soak

10142, 10144, 10161 and 10275 all draw steps of 1 to 4 rows, and all but 10142 also under 19 KB of credit. They remain under K33. 10036 passes since the schedule changed.

- In 10144 a tree of thousands of tiny steps stopped advancing, and its head ended it. The requested one began `max_delay` before its request, 1 s beyond the other's end.
  That second waited for the correction. A request could carry the last stage's live frontier, which changes the protocol.
- In 10275 the correction advances at about the live rate. In one schedule, confirmations filled the subscriber's connection, its newest output was 15 s old, and it reported `stalled`. The present schedule has only late rows; that false stall was not traced to its cause.

## Wrong guesses

- **The warm-up of 7.5 s** is three steps of about 300 rows, and takes 10 to 250 ms.
- **The head's CPU** was 0.4 cores per node. The loop was slow because the machine was saturated, and not for lack of a faster scan.
