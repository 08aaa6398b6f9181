# N2680: A close of a named pipe made a row of the next large write a bad row

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. 29 of 150,000 valid rows were bad rows, without a fault. It came with the second rule of [U15](U15-overlapping-writers.md).

**Cause.** A fragment counted as the closer's if no event had followed the close. But a write that blocks has readable bytes long before its event.

**Fix.** The fragment must stay alone in the pipe, without an event, for 1 s. A write that has room returns within that time, and a signal ends it with an event.

**Rejected.** Exempting a full pipe: it can fill and drain between two looks, and a small write's event can be late too.

**Costs.** U15 remains within that second.

**Tests.** `ByteSpoolTest.aCloseBeforeAWriteThatExceedsThePipeBreaksNoLine`.
