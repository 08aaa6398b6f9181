# N2923: a requested tree starts at the time of the source that is furthest ahead

Status: fixed

- **Found by** the soak, in seed 96001539 of [N2131](N2131-failing-soak-seeds.md).
- **Symptom.** One source's clock was 10 s ahead. After a fault that needed a requested tree, the rows of all other sources were late until the correction.
- **Cause.** The tree's output began at the largest boundary that any source had sent `max_delay` ago.
- **Fix.** It begins at the earliest input that was sent since, if that is less than 60 s behind. That is the default of `max_clock_skew`.
- **Cost.** Beside a source that lags, a requested tree also reads the input of the others from that source's time on.
- **Test.** `SourceAheadTreeTest.requestedTreeBeginsAtTheLiveInputOfTheOtherSources`.
