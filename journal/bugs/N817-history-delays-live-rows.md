# N817: a site's history delays live rows

Status: open.

**Found** on two nodes of 1 GiB with 21 queries. One of five sites sends two hours of history, in segments of 50 ms, beside its live rows.
At 8c515bd9, live rows were 18 s late. [An earlier change](../bulk-commit.md) had one run with at most 2.0 s.

Two later runs, on 4 shared cores, had live rows that were up to 12.0 and 11.6 s late. Acknowledgements took at most 3.1 s, and all queries were stable within about 25 s.
It is not known which change, if any, explains the difference. No backlog transfer ran.

**Leads.** These are from one profile of the backup, and from the code.

- A segment is live for one second after the program submits it, whatever its event time. So about 15,000 old segments per second are copied, offered and pushed to readers, in order with the live ones.
  The source could send a segment as backlog at once if it has already sent a later span of the same streams.
- `OfferBuffer.releaseLogged` took 21% of the backup's loop, and pushing arrivals 16%.

**Test.** `JoinedBacklogTest.historyBesideLiveRowsTravelsAsBacklog`, which is expected to fail: all of 1,000 old segments arrive as live ones. It shows the first lead, not the delay.
