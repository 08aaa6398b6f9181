# N369: `export` of a dropped query omitted the versions after a failed one

Status: fixed

- **Found by** the record tester, a model: `export` exited with 0 at the failure of a replaced version, and with `--from` after it gave no rows.
- **Cause.** An export ends at the status's stable frontier, which stayed at the first incomplete version even when its gap was permanent.
- **Fix.** The frontier passes the final end of a dropped version if a later one has output. An export across the gap fails, and names the time from which the record continues.
- **Test.** `DroppedGapFrontierTest`.
