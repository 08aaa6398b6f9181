# N2684: A second writer's truncation left no gap if both had written equally many bytes

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes, with rows of a fixed width.

**Cause.** Two descriptors at one position counted as duplicates.

**Fix.** `kcmp` tells whether they are. If the kernel refuses that call, the case belongs to [N427](N427-unseen-rotation.md).

**Costs.** None.

**Tests.** `FollowedFileTest.aSecondWriterThatTruncatesTheSuccessorAndKeepsItOpenIsABreak`.
