# N2442: a staged query lacks a large open window for the whole outage

Status: fixed, except until that window has been read (see N2302)

- **Found by** the tester of the late fixes, a model, on real processes.
- **Symptom.** With one silent source, the hourly count of another table was 153,120 instead of 1,356,000, even two minutes into the outage.
- **Cause.** The lane for the history became backlog once its root was about 6 s old. A trailing lane leaves committed backlog to the stable lane, but the root of a tree never steps. So only a window that took under 4 s to read was ever complete. N2560 stopped the lane too.
- **Fix.** A lane for the history does not yield committed input that no stable lane would bring to its tree, and it fetches ahead. If the commits leave it 15 s behind, a successor tree replaces it.
- **Why the random simulation missed it,** and N2300 to N2304 and N2440. No template has a window over 10 s in a scan, and reading takes no time there. The sampler counts a lagging source as not live, so `Freshness` requires no row whose lookback has its input.
  `LongLookbackTest` now covers these combinations, and found N2560 to N2564.
- **Cost.** Such a lane runs at low priority until it has caught up.
- **Test.** `LongLookbackTest.laterStageHasALargeOpenWindow`.
