# N321: `--exit-at-end` committed a block without its marker

Status: fixed

Found by the client tester, a model. The next run rejected the other rows of the block as late.

**Cause.** The end of the topic counted as the end of the input, although it is an arbitrary time. A partition that had ended also no longer held the boundary back.

**Fix.** With markers, and without `--until` or `--close`, the final boundary is that of the slowest partition, and the offsets stay before the later rows. Without
markers, the end of the topic is the only sign of completeness, and still counts.

**Test.** `KafkaInputTest.theEndOfTheTopicDoesNotEndABlock`.
