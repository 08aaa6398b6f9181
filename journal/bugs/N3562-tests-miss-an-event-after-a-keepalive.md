# N3562: tests missed an event that followed a keepalive

Status: fixed, in the tests

- **Found by** CI on a busy machine: `RequestMemoryTest.idleSubscribersDelayNoOtherAndMissNothing` counted 30,000 of 45,000 rows. Eight copies on four cores repeated it in 11 of 34 runs.
- **Cause.** If sorting an event takes over 500 ms, the node sends [spaces before its line](../../docs/http.md#events). The test selected lines by their first character. The printed responses each had one such line, and no error.
- **Fix.** `RequestMemoryTest` and `HeapAccountingTest` ignore leading spaces. Their counts are unchanged. Sixteen runs under the same load then passed.
