# After the first timeout: process at once, or delay every bucket

## Problem

Once an input has missed a deadline, a fragment can stop waiting for it, or hold every later bucket until its own deadline
in case the input returns. Holding gives fewer tentative rows.

## Measurement

Both are in commit 0b9dba5, with `DelayPolicyComparison` in the tests of `simulation`; `-Daustralis.delayEveryBucket=true`
selects the second. A simulated cluster of four regions runs a query with a bound of 3 s, and one region is cut off. Latency
is that of the reachable rows from within the split. Cells are seeds 1 to 3, in virtual time.

| Split | Median ms: at once | Median ms: delayed | Tentative rows: at once | Tentative rows: delayed |
|---|---|---|---|---|
| 3 s | 933, 967, 776 | 1,810, 1,899, 1,657 | 239, 338, 282 | 63, 122, 88 |
| 5 s | 166, 167, 166 | 2,369, 2,340, 2,338 | 452, 487, 457 | 287, 294, 257 |
| 10 s | 138, 143, 145 | 2,392, 2,396, 2,388 | 858, 836, 841 | 662, 658, 630 |
| 60 s | 119, 119, 120 | 2,422, 2,422, 2,422 | 4,491, 4,389, 4,507 | 4,261, 4,154, 4,274 |

The worst latency was 2,376 to 2,417 ms at once, and 2,477 ms delayed.

## Choice

Process at once. Delaying saves a constant amount, the rows of about one deadline at the end of the outage: two thirds of
them in a split of 3 s, and 5% in one of 60 s. It costs every alert of the outage 2.3 s, and leaves no slack for a busy node.
