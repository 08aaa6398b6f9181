# N140: the drain of a node in a silent region did not start

Status: fixed

- **Found by** the operator tester, a model.
- **Symptom.** No replica was added in 120 s for a node that was down and alone in its region.
- **Cause.** Only the monitor of a node's region acted on its drain. Another took over after 15 minutes.
- **Fix.** That monitor watches draining nodes of a silent region at once.
- **Test.** `ReplicaReplacerTest.drainOfANodeInASilentRegionBeginsAtOnce`.
