# N104: a warm-up could read rows of an excluded stream

Status: fixed

**Found by** a model's review of the code. It was confirmed in a unit test, not on a cluster.

**Cause.** Recomputations shared a block if they read the same streams. An ended query must also read no row after the start of a
later matching stream, and its warm-up could use a block of another query that went beyond it.

**Fix.** `InputBlock.contains` compares that end too.

**Test.** `InputBlockTest`.
