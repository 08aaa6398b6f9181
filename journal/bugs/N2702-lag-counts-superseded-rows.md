# N2702: `LAG` with bounded keys fails at half of its quota

Status: open

- **Found by** the tester of the heap budget, a model. 11,000 keys with values of 1,600 bytes need 19 MiB, and failed at a quota of 30 MiB. 322e186d has it too.
- **Cause.** `SortedPartitions` frees superseded rows only at twice the needed count, and the quota counts them.
- **Fix.** Not attempted. A step could compact before it fails.
- **Test.** None.
