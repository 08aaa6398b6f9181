# N623: `export` reported a file that a power loss could empty

Status: fixed

A model suspected it from the code. The test shows that no sync happened; no power loss was simulated.

**Cause.** The file was renamed without a sync. So were the results of `run`.

**Fix.** `Directories.moveDurably` syncs the file, renames it and syncs the directory.

**Test.** `ExportDurabilityTest`.
