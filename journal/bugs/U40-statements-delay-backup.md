# U40: Statements in every second keep a backup from finishing

Status: a documented condition

Known from the [journal](../backup.md#limits); only read. A backup counts only if the catalog is unchanged across its captures, which take about a second. Otherwise its files could belong to other versions than its catalog.
If the catalog never rests for that long, the command names the cause, fails after `--timeout`, and leaves the previous backup. Holding statements during a backup would give up their availability instead.

The failure in a split that the same journal mentions was fixed before, and [N2109](N2109-backup-after-restart.md) removes another. A backup at the full Sky Watch load has still not been run.
