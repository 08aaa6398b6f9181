# Model checking the ingest protocol

## Problem

The trust rule was worked out on paper, and the random fault test is weak on it (see `ingest-commit-rule.md`). Schedules
with two lost disks and delayed messages are too rare to draw.

## The model found a loss of acknowledged rows

With members A, B and C, one epoch, three terms and two disk faults, Spin found this after 8.6 million states:

1. C starts term X. B promises it and acknowledges its entries. A hears nothing yet.
2. B loses its disk, and with it the promise. It starts term Y, below X. A promises Y and acknowledges its entries.
3. A hears of X, and replaces the entries of Y. C commits X, on the acknowledgement that B gave in step 1.
4. C loses its disk and follows Y. B commits Y, on the acknowledgement that A gave in step 2.

A kept its disk throughout, so the no-loss promise applies. The primary already started a new term when it saw that a
backup had restarted, but here neither primary sees the restart. A session timeout would usually discard the old
acknowledgement first, so safety depended on a timeout.

| Option | Outcome |
|---|---|
| Every acknowledgement carries the incarnations that its sender knows | Incarnations are random, and a lost disk cannot order them. Not built. |
| Replicate nothing until all backups have promised | A cut-off region would log on one node only. Not built. |
| Append a second `TermStart` once all have promised, and commit nothing before it | Chosen. Its acknowledgements prove a moment at which all members held the promise together. |

It adds one entry per term and no round trip to the slowest backup, which needs one for its first entries anyway.
`IngestFailoverTest` passes with its limits unchanged. The old rule stays in the model as `BUG_NO_TERM_CONFIRMATION`. The
Java test covers the commit in step 3, not the whole schedule.

## Keeping it small

The first model stored a real disk image, taken at any step, and had separate steps for sealing and takeover and for append
and acknowledgement. No configuration of four finished in 60 s (7 million states each). With rollback to a log prefix, and
those steps merged, 3 nodes, 2 epochs, 3 terms, 1 segment and 1 fault took 2.1 million states. These reductions were not
measured one by one. The second `TermStart` raised that to 4.7 million.

The very first run reported no error in 867 states, because no node ever became a candidate. That is why `check.sh`
requires counterexamples for planted bugs. One of those, acknowledging before the sync, exposed a second flaw of the model:
it allowed a disk fault only if another member had all committed entries, which assumes what is to be shown. A member
that never lost its disk now counts as a survivor, whatever it holds.

Two larger searches were stopped after 500 s, beyond 20 million states, without a counterexample: 3 members with 3 terms,
1 segment and 2 faults, and 3 members with 2 epochs, 2 terms, 1 segment and 2 faults.
