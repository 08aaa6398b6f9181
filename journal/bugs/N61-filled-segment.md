# N61: One valid segment blocked its partition

Status: fixed

**Found by.** The durability tester, a model.

**Symptom.** A request of 6.4 MB became a log entry of 74 MB, which no message could carry. Small heaps were exhausted.

**Cause.** The limit of 16 MiB was checked before omitted stream and site names were filled in.

**Fix.** The size of the text is checked before it is allocated, and the encoded size afterwards. The refusal is `LIMIT_EXCEEDED`
(HTTP 413). Cost: a segment that grows to between 16 and 64 MiB was accepted before, and must now be split.

**Test.** `SegmentSizeTest`.
