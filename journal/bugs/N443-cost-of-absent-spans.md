# N443: sites that are often late make the labels of tentative output expensive

Status: open

- **Found by** the lanes tester, a model, after the [absent spans](K12-vanishing-tentative-rows.md#absent-spans) of K12 were added.
- **Symptom.** Of 60 sites, one was silent and 57 were repeatedly 2.5 to 4 s late, at 600 rows/s, under a `LAG` and a `CUMULATE` of 10 minutes. With the whole cluster
  on 4 cores, a healthy site's rows took 5.0 s against a bound of 3 s, and 1.6 s with cc10a336.
- **Cause.** A label has up to 8 spans per site and reading fragment, and is merged and sent whole at each change.
- **Tried.** The spans were kept once for each subset of absent sites, and are now kept once per region. With 20 cores the worst latency is then 1.5 s, but the run takes 1.8 times
  the CPU and 8 times the WAN bytes of cc10a336. On 4 cores of a busy machine, two runs had 4.3 s and 69 s.
- **Partial fix.** A live session sends only the spans that have changed, and the receiver shares the others with the previous label. A part no longer repeats its reader and lookback.
  `AbsentSpanTracker` recomputes only the sites whose input has changed. `AbsenceTracker` had kept, and merged at each change, every subset of sites that was absent within the
  lookback. It now keeps at most one per site.
- **Figures.** A simulation of that load, with 3 regions of 20 sites and 4 partitions, from its 40th to its 60th second. The real cluster on 4 cores was not measured again.

  | | WAN, MB | CPU, relative to cc10a336 |
  |---|---|---|
  | cc10a336 | 29 | 1 |
  | Before | 76 | 1.5 |
  | After | 43 | 1.2 |
- **Remaining cost.** That is the price of K12's fix. Without the spans, delivered tentative rows vanished in 4 of 93 random seeds.
- **Tests.** `LabelSizeTest` and `AbsenceTrackerTest`. The former had measured one whole label. It now applies the same limit to each label as it is sent, which another developer, a model,
  has checked. The first label of a session and those of fetched segments are still sent whole, so the earlier test stays as
  `spansOfRepeatedlyLateSitesAtMostDoubleAWholeLabel`, which is expected to fail.

**On the new runtime.** The merging of labels at each stage is deleted. Fetches also send only the changes of a label; the first of a session is still whole. The load above was not measured again.

**Memory.** In N816's burst, 129,715 labels held 3,670,673 spans, because each label had its own copy of every span. A lane's successive labels now share their equal spans and entries,
so a label adds 4 bytes for each instead of about 90 (`LaneDriverTest.labelsOfARepeatedlyAbsentSiteShareTheirEqualSpans`). The size of a whole label on the wire is unchanged.
A feed still keeps one label for each change of the absent input until its span is stable. Merging old ones would overstate their absences, which is how K12 lost rows.
