# N322: Two markers of one sender counted as two senders

Status: fixed

Found by the client tester, a model. With `--senders 2 --marker END`, the rows of the slower sender were late.

**Cause.** `MarkerTracker` counted markers, not connections, and all markers without a time were equal.

**Fix.** A marker with a time counts only if it advances its connection. `UntimedMarkers` matches the others by their order in each connection, and takes the
latest row of the matched blocks, not of all input.

**Failed attempt.** Matching by order alone made the other senders' rows late after one had missed a block, as the storage tester, a model, found. If the marker
counts differ, or a sender has connected late, a block now also waits for a later marker or row of each other sender. That costs up to one block of delay.

**Limit.** A sender has no identity beyond its connection, so two connections of one sender still count as two, unless an earlier one is open.

**Tests.** `MarkerTrackerTest`.
