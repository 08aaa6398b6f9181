# N117: A sender's later connection overtook its earlier one

Status: fixed

Found by the client tester, a model. With `--senders 2`, up to 6,210 timely rows were late.

**Cause.** The markers of later connections were counted while an earlier one was being read.

**Fix.** `MarkerTracker` applies a marker once each earlier connection has reached it or ended.

**Costs and limits.** Without markers, `--max-disorder` must still cover the skew between connections.

**Tests.** `MarkerTrackerTest`.
