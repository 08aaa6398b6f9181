# A correction that cannot end gives up its tentative lane

## Problem

Tentative output is [confirmed](confirmation.md) from one lookback after healing, which ends the backlog. Sessions, clusters, throttles and temporal
joins have no finite lookback, so their stable lane must reach the live edge while the tentative lane computes the same rows. If the spare CPU time is
less than the query's own, it never does. In overload seed 51 at 70%, the lag stayed near 42 s with the host at 100%. These queries were the slowest in every seed that missed
its recovery time.

## Options

| Option | Verdict |
|---|---|
| Compare the two lanes' states, and confirm from where they are equal | The best, since most such states converge. It needs a canonical form of every operator's state, and hash tables have none. Not built. |
| No tentative lane for such queries during a correction | It breaks the freshness of every one of them, although most are cheap. |
| Run the stable lane at live priority beside the tentative one | It creates no CPU time. |
| Discard the tentative lane if the stable one has not gained on it for 9 s | Chosen, only if that lane takes over 4% of a core and no input is absent. |

The query is then late until its stable lane is current, and its consumers wait for it as for any busy producer.

## Results

Of overload seeds 1 to 144 at 70%, 6 missed the recovery time before, by 2 to 38% or for good. Now 3 do, by 2 to 4%. A stable lane that gains slowly keeps its
tentative lane, and so can still miss the bound. `OverloadSimulationTest` runs seed 51.

## Only for long lookbacks

The rule also applied to 60 s windows during any correction of under a minute. It measures steps in elapsed time, so collections inflate them, and it lasts until the
correction ends. A slow replay of 9 s could thus stop live output for half a minute. A 45 s storm at 322e186d fits that: one node had 90 full collections, and `beam_health`
was up to 33 s late. That run had no trace of lanes, so the cause is read, not measured.

Confirmation ends such a correction one lookback after healing in any case. In a query of one fragment, the rule now applies only to lookbacks over two minutes.
Lane trees were exempt too for one commit. Their later stages can be late while the head is on time, so that was reverted; single overload seeds vary too much to show its cost.

A second rule had the same shape. A trailing lane that was delayed for 5 s became backlog and yielded to the stable lane, so input that was 2 s late stayed absent from a
60 s window. That storm had 2,096 inexact rows. Such a lane now keeps its priority up to the horizon, if it is nearer to the live input than to the stable lane.
`StepPolicyTest` checks both.
