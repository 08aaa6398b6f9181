# N3521: `ReplicatedLimitTest` timed out once

Status: the slow read is fixed; a hang was not reproduced, and is not ruled out

- **Found by** CI, on a machine with five times as many runnable threads as cores. The test timed out at 180 s while it read the 16 MiB row after the restart. Another run took 133 s. No node log was kept.
- **Reproduced.** On 1 to 3 busy cores, the same steps took 116 to 282 s. Over two thirds of that went to the two counts of the segment of 4,194,304 rows. Reading the large row took about 1 s at most, so
  it is unlikely, though possible, that a run which was only slow ended there.
- **Not reproduced.** The large row always arrived: in about 90 runs of real processes, most with a smaller second segment or with random `SIGSTOP`s of up to 6 s, and in about 1,300 simulations with random pauses,
  sync times, bandwidths and worker speeds that reached that read. The simulations found [N3520](N3520-slow-disk-resigns-for-ever.md), which needs unequal disks.
- **Cause of the slowness.** Each of a count's 256 steps reads the whole segment ([U61](U61-select-beside-live-queries.md)), and decoded all of its times to find its own rows. That allocated 40 MiB per step, in a heap of 256 MiB.
- **Fix.** `PackedIntegers.findBounds` reads the times in place. A step still reads the whole segment. `NodeProcess` now prints the log of its node when a test times out.

  | On a busy machine | Before | After |
  |---|---|---|
  | One count of `ReplicatedLimitTest` | 14 to 20 s | 6 to 11 s |
  | `DataLimitTest.unevenlySpacedRowsAtTheLimitAreReadInSteps`, one profiled run | 32 s, with 7.6 s of collections | 17 s, with 1.1 s |

- **Tried in vain.** One buffer for the decoded times saved only a quarter of their cost.
- **Test.** `BatchRangesTest.sliceDoesNotAllocateTheTimesOfOtherRanges` fails without the fix.
