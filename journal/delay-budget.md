# The delay budget

## Problem

Eight stages share a bound of 3 s. Each may have to wait for missing input.

## Options

| Option | Verdict |
|---|---|
| Split the bound evenly | 375 ms per stage, so any longer hiccup turns output tentative. Not built. |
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
