# The limits of one region, before and after the work on the live path

## Method

811f8c43 and f8df7047 alternated three times on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run had three clusters at once, each with two nodes and its load generator on ten cores of its own.
They shared the disk and the last-level cache. Output is on time if no frontier is over 3 s old. No checksum differed in any run that finished.

| Load | 811f8c43 | f8df7047 |
|---|---|---|
| 850 streams with their own boundaries every 100 ms, 33,000 rows/s, 21 queries, and a pause of 5 s | Collapsed three times, and was stopped after 125 s | On time three times: lags of 888, 951 and 905 ms, on 0.8, 0.8 and 1.3 cores |
| 2,000 distinct windowed queries at 400,000 rows/s | Late three times | On time, on time, late |
| The highest of 0.7, 1.4, 2.0 and 2.8 million rows/s that is on time for 10 s, with 161 queries | 0.7; 0.7; 0.7 | **None**; 2.0; 0.7 |
| Seconds that the cores waited for their host | 15; 4; 0.4 | 0.3; 0.6; 20 |

## What this shows

- Independent boundaries no longer collapse a region at this size.
- The rate shows no gain: its median is equal, and one run missed the lowest rate although the host was quiet. That run is not diagnosed. The ramp reaches the first rate 21 s after the queries start,
  and the optimizing compiler still took 0.7 to 0.9 cores per node in every last interval. In the other two runs, the event loop of the node that was printed was at 0.96 when the rate failed.
- The figures are of all changes together, among them ZGC. They give no change's own gain.
