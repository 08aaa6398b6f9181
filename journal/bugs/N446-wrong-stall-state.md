# N446: The state `stalled` can be false or missing during faults

Status: fixed

- **Found by** the soak, in 9 of 2,000 seeds.
- **Symptom.** In 7 seeds, such as 7500131, the state is `stalled` although a site is reachable. In 7501304 and 7501556 it is not, although none is.
- **Causes.** There are several.
  - 7500131: one replica fails at about the time when the link to the other heals. Neither sends anything until retransmission, and the subscriber
    reports that at half of `max_delay`. The state is `stalled` for 0.1 s. The faults of 7500671 have the same shape.
  - 7500185: a source whose clock is ahead has sent the first boundary of all current spans, so new output has old origins. `isOutputOverdue` then holds although output arrives.
  - 7501304 and 7501556: the check appears wrong. Input did arrive, from a restarted source and after a storm of 0.9 s. In 7501556 `stalled` came 2.2 s after the last input.
- **Fix.** Not attempted. A later report would hide the first case, but delay every true stall.
- **Test.** `FalseStallTest`, expected to fail, has the faults of 7500131 and fails on about half of its seeds. That seed itself passed or failed with each change of the schedule.

**Resolution.** A subscriber now reports silent replicas only after `max_delay` from its newest origin; see [runtime-deletion](../runtime-deletion.md). Test: `FalseStallTest`.
