# N257: a new member never copied an entry that took over 2 s

Status: fixed

**Found by** the operator tester, a model. With segments of 7 MB at 20 Mbit/s, a drain never ended.

**Cause.** `HistoryCopier` abandoned a transfer after a fixed time without a complete message, and a message is a whole entry.

**Fix.** Each expiry on an open session doubles that time, until the history is complete. A holder whose session closes is still replaced within 2 s.

**Test.** `SlowHistoryCopyTest`.
