# N890: a replay nearly stops when other processes saturate the cores

Status: fixed. It was a regression from 8c515bd9.

- **Found by** a tester, a model, at 292db62f. Each figure is from one noisy run.
- **Symptom.** 6 nodes at 2,000 rows/s shared 5 cores with the other build and, for 50 s around healing, with 5 busy loops. After a split of 50 to 60 s, 8c515bd9 was corrected in 47 s.
  292db62f, whose split was 7 s longer, was up to 70 s behind after 106 s. Jobs over empty spans took 5 to 30 s each, so a query that started 60 s before its first row had no stable output for 120 s.
- **A second run.** 6 nodes and 10 queries shared 4 cores with 4 busy loops and other load. A 50 s split was corrected in about 40 s. No job completed in the first 30 s after healing, and several were lost after
  22 s without output. The first job of a worker then took 6 to 12 s, and most later ones 0.2 to 3 s. So unanswered reads and cold workers are both suspects.
- **Cause.** The span of a job followed its elapsed time. On saturated cores a job with a few thousand rows takes 2 to 6 s for round trips, compilation and waiting for a core, whatever its span.
  So spans fell to the minimum of 5 s, and no job is added while one is 6 s behind real time. With 8 busy loops on 4 cores, a 50 s split of 2,000 rows/s took 53 jobs.
- **Fix.** A job reads about 16 steps of rows at least, and one with fewer is not divided.
- **Test.** `SaturatedReplayTest`: a split of 180 s is corrected in 7 s instead of 25 while each read of a member waits up to 2.8 s. With the later changes to jobs it is 3 s instead of 19.
- **Not shown.** A gain on real processes. With 28 busy loops, one run without the fix took 30 s and one with it 57 s. In the second, other load left the nodes 0.2 to 0.6 cores for 45 s, less than
  their live input needs, and the backlog was not committed before. Its jobs grew to 53 s, and finished 10 s after the nodes had 1.1 cores.
