# N2130: the 10-minute storm collapses after healing

Status: open

- **Found by** the tester of the main job, a model, at 322e186d: `bench skywatch --scenario storm --retention 2m --seed 217621` on 300 nodes. The record was exact. 1,760,644 rows were late,
  the worst by 463 s, and the correction took 488 s. Six nodes had 243 to 1,081 full collections each, and the backlog's commit took 350 s.
- **Since then,** the [recovered fixes](../recovered-work.md), whose tree had 885 late rows and a correction of 90 s, and those of N2080 and N2081. The storm has not been run again.
- **Test.** `OverloadLatenessTest` shows late rows and a slow correction at a small scale (K31, K32). No test shows the collapse.
