# N890: a replay nearly stops when other processes saturate the cores

Status: open. It is a regression from 8c515bd9.

- **Found by** a tester, a model, at 292db62f. Each figure is from one noisy run.
- **Symptom.** 6 nodes at 2,000 rows/s shared 5 cores with the other build and, for 50 s around healing, with 5 busy loops. After a split of 50 to 60 s, 8c515bd9 was corrected in 47 s.
  292db62f, whose split was 7 s longer, was up to 70 s behind after 106 s. Jobs over empty spans took 5 to 30 s each, so a query that started 60 s before its first row had no stable output for 120 s.
- **Cause.** Not proven. The threads of [jobs](../replay-jobs.md) have a low priority, and a lane that is over 3 s behind depends on them.
- **Fix.** Not attempted. A lane could read the rows itself when its jobs are slower than real time and have few rows.
- **Test.** None.
