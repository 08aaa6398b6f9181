# The delay budget

## Problem

Eight stages share a bound of 3 s. Each may have to wait for missing input.

## Options

| Option | Verdict |
|---|---|
| Split the bound evenly | Expected to turn output tentative after 375 ms. Measured below. |
| End-to-end deadlines from wall-clock origins | Needs synchronized clocks. |
| End-to-end deadlines from a carried age | The starting design. An age misses the time that a frame waits in a paused receiver's socket. |
| End-to-end deadlines from a carried origin, converted between monotonic clocks by each connection's offset | Chosen. It includes all queueing. |

## What building it showed

Figures are from `bench skywatch --scenario region-split` at full rate on 36 nodes.

- A segment must carry the *oldest* origin of its boundaries. With the newest, a stage that receives 2 s of held input in
  one segment would wait a whole deadline again. So a lane cuts its steps wherever origins differ by 100 ms.
- Wrong guess: 300 ms of slack, and 40 ms between a scan's deadline and its consumer's, would do. At the deadline, a
  hundred scans fork and process 2.3 s of held input at once. Their consumers gave up on healthy regions, and rows came
  at up to 3.87 s. A scan gains nothing by waiting, since its consumer holds tentative input anyway. With scans at half
  their budget and a slack of a fifth of the bound, the worst row at the cut came at 2.47 s. The two were changed together.
- The price: an outage is hidden for about 2.2 s of a 3 s bound, not 2.55 s.

## An even split, measured

Commit e1ac1f0 has it behind `-Daustralis.evenBudget=true`: the scan and each stage get an equal share, and a stage's deadline is the
sum of the shares up to it. A timer per stage that starts on arrival, as in Borealis, was not built.

| | End to end | Even |
|---|---|---|
| 8 stages, a 6 s `region-split`: worst latency | 1,343 ms | 1,339 ms |
| The same run: tentative spans; those before the fault | 2,710; 0 | 2,788; 0 |
| 4 stages in the simulation: longest hidden outage of one region, three seeds | 1.4, 1.3, 1.2 s | 1.2, 1.5, 1.2 s |

The first two rows are one run each of the 30 `transient_alert` queries on 36 nodes at 200,000 tuples/s, side by side on a shared machine.

Wrong guess: that the even split would hide much less. A stage holds tentative input until its own deadline, so an early stage that gives
up is corrected before the last one shows it. The two tie. End-to-end deadlines stay, because an even share leaves the scan about 250 ms
whatever the links are, and each missed deadline forks lanes whose output is thrown away.
- The slack later rose to 30% where the chain is short enough, to leave room for a failover and a relay. The last stage of a
  3 s query now waits 300 ms less. Its effect on the [soak](soak.md) was not measured by itself. 40% was not tried: the
  hedge timeouts follow the deadline, and shorter ones start more scans under overload.
