# What the bug fixes since 322e186d cost a healthy cluster

```sh
./australis bench skywatch --scenario healthy --nodes-per-region 3 --warmup 16s --duration 60s --seed 73310
```

322e186d and e7857b24 ran alternately, three times each, on an otherwise idle virtual machine with 32 threads. Every run passed the gate, without a late row.
No figure shows a cost. The runs do not separate the fixes, and measure no agent, connector or `SELECT`.

| Figure | 322e186d | e7857b24 |
|---|---|---|
| Cores of the nodes | 7.17, 6.37, 6.76 | 6.36, 6.14, 6.43 |
| Median latency, ms | 354, 338, 338 | 260, 250, 257 |
| 99th percentile of the stable latency, ms | 532, 501, 545 | 477, 500, 525 |
| 99th percentile of the acknowledgements, ms | 77, 69, 77 | 67, 62, 63 |
| WAN traffic, MB/s | 79.7, 79.4, 80.1 | 72.9, 74.5, 74.7 |
| Largest heap after a collection, MiB | 241, 196, 197 | 241, 198, 195 |
| Peak disk use, GB | 4.88 | 4.89 |
| Time that the cores waited for their host, s | 78, 2, 28 | 35, 1, 15 |

The first run of 322e186d waited longest for its host, so its cores are probably overstated. The costs in outages are in the files of the [single bugs](bugs).
