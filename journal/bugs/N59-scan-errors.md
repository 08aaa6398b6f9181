# N59: failed expressions of a scan were not counted

Status: fixed

- **Found by** the SQL tester, a model.
- **Symptom.** `SELECT 1 / x` over 100 zeros gave 100 NULLs, and 0 in every `error_count` and metric.
- **Cause.** Only stage replicas reported a count, but filters, projections and aggregate arguments run in scans.
- **Fix.** Each ingest member counts the failures of its live and recomputed steps. The status adds up the regions.
- **First attempt.** Adding up the members would have given 300, since all three had scanned the rows. A region now has its largest count.
- **Limit.** A scan has no stored state, so its count restarts with the node. A step that overlaps an earlier one in part counts its rows again.
  An exact count would have to travel in each segment, with the time of each failure.
- **Test.** `HttpApiTest.countsFailedExpressionsOfAScan`.
