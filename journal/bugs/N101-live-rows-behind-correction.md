# N101: live rows wait behind a subscriber's correction

Status: open

The clients tester, a model, found it. After an outage of 90 s, the live alerts of a Python subscriber were up to 16 s late. That case is fixed.

**Causes.** Live spans had priority only beyond the feed's stable frontier, and not before an adjacent revision. One step could have 68,000 rows.
The node's socket could hold 4 MB of the correction.

**Fix.** Live spans overtake the correction as tentative, and come again as stable. `CorrectionPacer` allows that only while the correction advances
1.5 times as fast as the live frontier, so it ends for every reader above the live rate. A step that replaces rows has about 4,096, and a socket has at most
128 KiB unsent. The cost is a longer correction for a slow reader: twice the outage at 2.5 times the live rate, where it took two thirds of it.

| Attempt, one run each | Late alerts | Worst latency |
|---|---|---|
| Live spans always first. It caused [N210](N210-slow-reader-never-stable.md). | 85 | 9.2 s |
| Also spans that were fetched after a reconnection | 102 | 7.5 s |
| The pacer and the socket limit | 116 | 6.6 s |
| Also small steps, and live spans before a revision | 0 | 2.1 s |

**What remains.**

- A reader below 2.5 times the live rate is late. Below twice that rate, this event protocol allows no fix. Stable events are contiguous and carry all rows,
  so each row that overtakes the correction is read twice, which leaves no capacity to catch up. An event that confirms rows without repeating them would
  break released programs.
- Nothing overtakes what the reader's own buffer or a proxy holds. The node cannot tell such a buffer from a fast reader until it is full, and HTTP has no
  acknowledgement. A small receive buffer in the Python client was not tried, since it would limit the throughput on long links.

**Test.** `SlowReaderCorrectionTest`. Its case with a buffer of 4 s is expected to fail.
