# K13: The status was late, or gave a wrong cause

Status: fixed

Known from the soak and the console's trial.

| Symptom | Cause | Fix |
|---|---|---|
| `stable` or `tentative` beyond `max_delay` without input | The subscriber relied on the replicas' reports, which overlapping faults delay. | It says `stalled` by itself when live output has stopped for `max_delay`, or `correcting` while older stable output arrives. |
| A stall omitted a site | `StallDetector` used one replica's report. | It merges those of all stalled replicas. No test isolates this. |
| The cause `link` on a new cluster | It was the default if no stream was behind the output. | A stream without a source, or a table without a stream, is `source_down`. The state remains `stalled`, as promise 5 requires. |

The first attempt let any segment without an origin postpone the timeout. A reconnected replica's history then ended a true stall (seed 8810304),
and the fetch after a fence kept the state `stable` (seed 7730077).

Cost: `stalled` can appear briefly when rows are later than `max_delay` for another reason. The evidence is small: the five known seeds pass, and
182 new ones had no violation of `Stall`. The check C6 was not tightened.

Tests: `QueryStatusTest.subscriberReportsAStallByItself` and `queryWithoutStreamsOrSourcesNamesTheSource`.
