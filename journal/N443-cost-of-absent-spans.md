# N443: sites that are often late make the labels of tentative output expensive

Status: open

- **Found by** the lanes tester, a model, after the [absent spans](K12-vanishing-tentative-rows.md#absent-spans) of K12 were added.
- **Symptom.** Of 60 sites, one was silent and 57 were repeatedly 2.5 to 4 s late, at 600 rows/s, under a `LAG` and a `CUMULATE` of 10 minutes. With the whole cluster
  on 4 cores, a healthy site's rows took 5.0 s against a bound of 3 s, and 1.6 s with cc10a336.
- **Cause.** A label has up to 8 spans per site and reading fragment, and is merged and sent whole at each change.
- **Tried.** The spans were kept once for each subset of absent sites, and are now kept once per region. With 20 cores the worst latency is then 1.5 s, but the run takes 1.8 times
  the CPU and 8 times the WAN bytes of cc10a336. On 4 cores of a busy machine, two runs had 4.3 s and 69 s.
- **Not tried.** Fewer spans per site, and sending only the changes of a label.
- **Why the spans stay.** Without them, delivered tentative rows vanished in 4 of 93 random seeds. That is a wrong answer, and this is a late one.
- **Related.** `AbsentSpans.clipEnd` can keep an empty part, which the codec decodes as open-ended. That only overstates the absence.
- **Test.** `LabelSizeTest` is expected to fail. It shows the size of a label, and not the latency.
