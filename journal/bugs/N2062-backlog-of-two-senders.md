# N2062: With several senders, a backlog made timely rows late

Status: fixed

Found by the connectors tester, a model, on real processes. After a 10 s outage, a third of the rows were late.

**Cause.** All connections shared one latest time, but their backlogs are parsed in no order.

**Fix.** `RowProgress` has a time per connection, and `--max-disorder` counts from the slowest. An idle connection is credited with the latest row of before its idle interval. Capturing the order of arrival was rejected: after a pause, the kernel has lost it too.

**Costs.** Beside an idle sender, or with fewer connections than `--senders`, the boundary follows a row about 100 ms later.

**Tests.** `ListenCommandTest.aBacklogOfOneSenderMakesNoRowOfAnotherLate`.
