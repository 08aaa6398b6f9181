# N68: 400,000 groups exceeded a limit of the codec

Status: fixed

**Found** by the SQL tester, a model. A window below its quota failed with a limit of 8,388,608 values.

**Cause.** A pane was encoded as one batch.

**Fix.** `DividedBatchCodec` writes a batch of over 1 MiB in parts. Segments, checkpoints, alert state and the state of `publish` use it. A small
batch has the same bytes as before.

**Cost.** Formats `ASEG` 3, `AOVL` 3, `AALT` 3 and version 3 of the Kafka state. The earlier ones are read.

**Test.** `LargeResultTest.paneMayExceedTheValueLimitOfABatch`.
