# U61: The effect of SELECTs on live queries was unmeasured

Status: ruled out for SELECT; open for the replay of overlapping large segments

Listed by a model that read the manual and the journal.

`bench skywatch --scenario healthy --regions 3 --nodes-per-region 1 --rate 40000 --queries _00` ran for 55 s on 4 threads of a busy machine, alternately without and with six HTTP clients.
Each of those repeated an aggregate over the whole table, so that both slots of every node were in use.

| SELECTs answered | Late rows | p99 latency (ms) | Cores used by the nodes |
|---|---|---|---|
| 0, 0, 0 | 0, 0, 0 | 188, 191, 182 | 0.56, 0.60, 0.55 |
| 734, 800, 697 | 0, 0, 0 | 264, 300, 315 | 2.82, 2.87, 2.72 |

No promise was broken, so nothing was changed. The full rate was not measured.

**Replay.** Each step reads every entry that overlaps it whole, and the number of steps grows with the input too.
`WideRowStepTest.replayOfOverlappingSegmentsReadsALinearNumberOfBytes`, which is expected to fail, counts the bytes read from a simulated disk.

| Design, not built | Why not |
|---|---|
| Cache the entries, or take longer steps | With D bytes that overlap and M bytes of memory, whole entries must be read D / M times. |
| Read only a step's part of an entry | An entry has one checksum, and its rows are in no order of time. It needs a new format of the log. |
| Cut large segments by time at the primary | It decodes, sorts and encodes all backlog on the event loop, where such a segment is now stored as it arrives. |
