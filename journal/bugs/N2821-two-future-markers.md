# N2821: Two future markers that were read late made valid rows late

Status: fixed

Found by the clients tester, a model, on real processes. 350 of 400 rows were late, without a hole.

**Cause.** The fix of [N2683](N2683-suspect-markers-stop-a-topic.md) let a suspect marker confirm another, for every kind of input.

**Fix.** That rule is deleted. A topic confirms its suspects as in [N2822](N2822-suspect-rows-stop-a-topic.md).

**Costs.** None.

**Tests.** `PartitionReaderTest.aSuspectRowOrMarkerConfirmsNoOther`. All inputs share that filter.
