# Connected sources that send nothing

## Problem

A scan reported a stall only when no source sent heartbeats. With every source connected and silent, or every disk full, no boundary
became overdue, so the status stayed `stable` while the query fell behind.

## Options

| Option | Verdict |
|---|---|
| The subscriber stalls when its newest segment is old | It cannot name the sites. Segments also lack a send time while one site's clock is ahead. |
| Ignore heartbeats | The timeout is 500 ms, so a site that sends a block every second would fail over to other members every second. |
| The scan reports silence as a cause of its own | Chosen. It causes no failover, since another member has no more input. |

The timeout is the deadline of the stage that reads the scan, counted from the newest send time. That deadline already leaves the time that a
message needs to reach the farthest subscriber, and it is as late as the bound allows: about 2 s of 3 s. A network whose sites all send
in the same instant, less often than that, shows `stalled` between its blocks, which is what the promise says.

Both cases of `SilentInputTest` failed before the change. With 32 MiB free, members still accept uncommitted rows and the status is
`tentative`, so the test fills the disks completely.
