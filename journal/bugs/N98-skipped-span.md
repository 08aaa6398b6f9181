# N98: A span that was skipped in a split got no output until healing

Status: fixed

Found by a review of the code, and shown on real processes by the recovery tester, a model: after 25 s of CPU shortage, 18 s of reachable
input were in no event.

`Lanes.trySkipToLiveEdge` left the span to the stable lane, which the split blocked. It now records the span as a change of backlog, so it is
revised once the overload has ended, if a fault still blocks the stable lane.

Test: `SlowNodeTest.spanThatIsSkippedInASplitGetsTentativeOutput`.
