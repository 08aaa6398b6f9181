# N2985: A followed file extended a stream before its rows were compared

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. It committed 119 new rows of the stream that it contradicted.

**Cause.** A step's segments were in the order of their streams, so a new span that two streams share preceded the second one's repeated span.

**Fix.** They are in the order of their starts.

**Costs.** None.

**Tests.** `RotationTest.aFileThatContradictsItsSecondStreamExtendsNone`.
