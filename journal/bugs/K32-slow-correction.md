# K32: a long split takes minutes to correct

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** A 10-minute split took 129 s, against 15 s. Six subscriptions that read nothing from the region were tentative 281 s into it.
- **Cause.** The backlog gets only spare capacity, and its commit, recomputation and redo run largely in sequence.
- **Measured.** In six 45 s splits on 36 nodes and an idle machine, the correction took 8.0 to 10.9 s, and unrelated queries were stable within 3.5 s.
- **Attempts to reproduce the tentative queries.** They stayed stable in a simulated Sky Watch split of 330 s, after its first 2.4 s, and in 300 s splits at 70 and 90% of a
  simulated CPU. So no wait was found to remove. The 10-minute run was not repeated.
- **Fix.** None. Where work takes no time, the 330 s split is corrected in 0.8 s, so that bound needs throughput.
- **Test.** `OverloadLatenessTest.splitIsCorrectedWithin15Seconds`, which is expected to fail.
