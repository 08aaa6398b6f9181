# K31: live rows are late just after a storm heals

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** On 36 nodes, three 60 s storms at cc10a336 had 158, 319 and 10,643 late rows, the worst after 17 to 32 s.
- **At 0cb84067.** One run of `bench skywatch --scenario storm --nodes-per-region 3 --warmup 30s --fault-duration 60s --seed 511873` on an idle machine had
  247,928 late and 46,901 inexact rows, the worst after 69 s, and a correction of 71 s. It had no untrue row. In three alternating runs of that command,
  88041cef used 3,858, 3,862 and 3,971 CPU-seconds, and cc10a336 used 4,621 (on a contended host), 3,540 and 3,473.
- **Now.** After the fixes of [N230](N230-slower-storm-correction.md), three storms had 145, 596 and 155 late rows, nearly all due within 6 s of healing.
- **After one region's split.** Six 45 s splits on 36 nodes had 0 to 8 late rows, the worst after 9.5 s. All were of `transient_alert`, and due within 3 s of healing.
  Four of those queries had none in a simulation of that split in which work takes no time.
- **Cause.** In those seconds the event loops of some ingest members are saturated by reconnections, spare scans, backlog and garbage collections, and get
  about half a core each. Their scans are seconds late. Input that has missed a deadline is not revised while its consumer is busy, and becomes backlog after
  three deadlines. Its rows then wait for the stable lane, as do those before a [reset](N202-withheld-tentative-rows.md). So the worst latency is nearly the correction time.
  Lanes seldom skipped, and none was discarded for its cost.
- **Attempts.** See N230. Not tried: revising expired changes ahead of the stable lane, which would make such rows less late, but not timely.
- **Test.** `OverloadLatenessTest.liveOutputMeetsItsBoundDuringACorrection`, which is expected to fail.

## Cost of the fixes since cc10a336

Alternating runs of the command above with `--seed 940117`, on 32 idle virtual cores. The third run of 5f09ed5e was ended after 540 s without a result;
its CPUs had waited 3,819 s for the host, against 4 to 89 s in the other runs.

| | Late rows | Inexact rows | Worst, s | Correction, s | WAN, GB | CPU, s |
|---|---|---|---|---|---|---|
| cc10a336 | 39,951; 4,159; 6,663 | 50; 77; 46 | 24; 19; 19 | 25; 20; 20 | 7.5; 7.1; 7.0 | 3,896; 3,456; 3,557 |
| 5f09ed5e | 14,400; 42,386 | 0; 170 | 27; 43 | 29; 45 | 8.0; 9.4 | 3,981; 4,414 |

The same with `--seed 950231`. All six runs passed the gate and had no untrue row. The longer correction was not traced to a fix.

| | Late rows | Inexact rows | Worst, s | Correction, s | WAN, GB | CPU, s |
|---|---|---|---|---|---|---|
| cc10a336 | 15,758; 2,572; 4,554 | 600; 32; 13 | 26; 21; 5 | 28; 25; 25 | 7.9; 7.6; 7.5 | 3,809; 3,536; 3,350 |
| fa6d7b72 | 9,527; 16,794; 16,198 | 459; 1,366; 0 | 32; 38; 38 | 35; 41; 39 | 8.6; 9.1; 9.1 | 4,012; 4,204; 4,311 |

## The stalls of two 10-minute storms

A second storm on 300 nodes, at 5215d498, had 396 late rows, the worst after 4.0 s, and a correction of 68.6 s. Other work used 4 of the 32 cores until 12 s after healing, and most late rows were due by then.
The heads of its late `site_cluster` queries logged stalls of their event loops of 0.2 to 1 s, without a collection of that length.

In both storms, about a third of the stalls in the first 10 s were in the start of a replay job, which is fixed as [N2925](N2925-job-start-blocks-the-loop.md).
The stacks of the others, in the first storm, were spread over the ordinary work of members and heads, as expected of threads that wait for a core.
