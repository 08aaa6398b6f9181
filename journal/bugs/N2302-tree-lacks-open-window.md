# N2302: tentative rows lack the open window of a later stage's scan

Status: fixed, except until that window has been read

- **Found by** the history tester, a model.
- **Symptom.** With one silent source, a staged query's count of another table over one minute was 15,840 instead of 54,000 until healing. The label named that table.
- **Cause.** A tree's head runs the scans of later stages from empty state, and its first lane skips what is not buffered. A lane for the history was forked only where input was unavailable, since a stable lane reads the rest. The root of a tree reads nothing.
- **Fix.** A root at which the commits have stopped always gets that lane.
- **Remaining.** A window that ends before that lane has read it is first delivered without its earlier rows, and labelled so. Avoiding that needs the later stage to send its open window to the head.
- **Cost.** In an outage, the head of such a query reads those windows once.
- **Test.** `TentativeHistoryTest.laterStageHasTheOpenWindowOfItsScanInAnOutage`.
