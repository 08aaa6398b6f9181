# N2688: A longer copy did not continue a followed file without a row

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. The file had markers and a part of a line, and the agent exited once.

**Cause.** The fix of [N2441](N2441-copy-continues-within-record.md) needed a whole row in the equal bytes.

**Fix.** A marker with a time serves too, as it does for a restart.

**Costs.** None.

**Tests.** `RotationTest.aLongerCopyCompletesTheFirstRowAfterAMarker`.
