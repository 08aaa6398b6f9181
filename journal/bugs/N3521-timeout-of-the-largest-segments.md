# N3521: `ReplicatedLimitTest` times out on busy cores

Status: fixed

- **Found by** CI, twice, on a machine with five times as many runnable threads as cores. The test timed out at 180 s while it counted the segment of 4,194,304 rows after the restart.
- **Reproduced.** On 1 to 3 busy cores, the same steps took 120 to 284 s. Over two thirds of that went to the two counts.
- **Cause.** Each of a count's 256 steps read and checked the whole segment ([U61](U61-select-beside-live-queries.md)), and decoded all of its times to find its own rows. That allocated 40 MiB per step, in a heap of 256 MiB.
  After the restart, the steps run on threads of low priority, and the new query can wait for the fetch of the earlier one, which reads its open window again.
- **Fix.** `PackedIntegers.findBounds` reads the times in place. Within a segment that stays encoded, a step of `MemberView` takes as many rows as fit its unchanged limit of bytes, so this count has 32 steps.
  The cost is still quadratic, up to the limit of a segment. `NodeProcess` now prints the log of its node when a test times out.

  | Two runs each, on two cores with two busy loops, in seconds | First count | Count after the restart |
  |---|---|---|
  | Before | 33, 18 | 85, 67 |
  | With the times in place | 18, 11 | 23, 24 |
  | With longer steps too | 3.6, 4.2 | 5.9, 6.8 |

- **Wrong guess.** The failing line was first taken for the read of the 16 MiB row, and so for a hang. That row always arrived: in about 90 runs of real processes, many with random `SIGSTOP`s, and in about 1,300 simulations
  with random pauses, sync times, bandwidths and worker speeds. The simulations found [N3520](N3520-slow-disk-resigns-for-ever.md).
- **Tried in vain.** One buffer for the decoded times saved only a quarter of their cost.
- **Tests.** `BatchRangesTest.sliceDoesNotAllocateTheTimesOfOtherRanges` and `WideRowStepTest.largeSegmentIsReadInFewStepsOfABoundedSize` fail without the fix.
