# N934: a restarted replica's announcement postponed a stall

Status: fixed

- **Found by** `soak 21050 1 --default-capacities`: `correcting` instead of `stalled`, 3.1 s after the last input. Never released.
- **Cause.** The replica announced input whose output the subscriber had. Its origin was slightly later than that output's and over 1.5 s old, so it counted as backlog for another `max_delay`.
- **Fix.** It counts only with the lead at which a running replica announces input.
- **Test.** `StallDetectorTest.announcementOfDeliveredInputDoesNotPostponeAStall`.
