# What was taken from the refused commit 38feb5bf

CI refused 38feb5bf for one failed test. Its commits are gone, but its tree survived, and is commit 57b8e18f of main's history. The next commit removes its features.
Commit ids between 322e186d and 57b8e18f in other journal files name those lost commits, and their figures were measured with the removed tuning.

## Kept

| Area | Fixes |
|---|---|
| Agent | N427 (narrowed), N920, N1000, N1001; `--topic --resume` stores the rows that it skips |
| Access | Nothing: its hold after a reboot, for N860, was [undone](bugs/N2343-reboot-hold-stops-cluster.md) |
| Status and labels | N931 to N934, N940, N941, part of N461 |
| Late rows and slow corrections | N816, N842, N890, N960, N980, N981, N2132; [replay-cost](replay-cost.md), [sealed-job-output](sealed-job-output.md) with N1050, [transport-cost](transport-cost.md), [late-tentative-work](late-tentative-work.md), [staged-queries-after-healing](staged-queries-after-healing.md), [bulk-commit](bulk-commit.md) |
| Checks | `OverloadSimulationTest` requires every budget again (W1); `AgentFaultTest` truncates unread files again; two planted bugs |

One new option stays, `ingest --append-only`. N427's fix gives a gap to a writer that reopens a new file for each line, and such a user has no other upgrade step.
The changes to when a member sends and which member a node reads also stay. They were made for the healthy path, but the overload fixes were built and measured on them.

That tree changed wire formats without a new version. The protocol is now version 6.

## Left out

A later change can take these from 57b8e18f.

| Kind | Contents |
|---|---|
| Statements | `IF NOT EXISTS`, `CREATE OR REPLACE VIEW`, `SHOW CREATE`, `ALTER TABLE SET`, `ADD COLUMN` (open bug N1003), `ALTER QUERY SET`, `regions = 'all'` (N990), costs in `SHOW QUERIES`, an unchanged replacement as a no-op |
| Commands and options | `apply`, `--version`, `ingest --replace` (N1002, N993), `--queries-in-all-regions` |
| Input formats | gzip, Zstandard, ZIP, JSON arrays, array elements in `set` |
| Tuning | Candidate rows shared between scans, joined selections, the key hash, the top-N summary, the backup of large steps, `HealthyCostTest` |
| Docs | The division of the manual by reader |

Its testers found these in code that main has: N817, N930, N992 and N994, and a live row that never arrived in soak seed 61754.
