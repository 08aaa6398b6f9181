# N1050: a replay failed a query that live steps could run

Status: fixed

- **Found by** a model that read [joint windows](../sealed-job-output.md).
- **Symptom.** A hopping window with `ARRAY_AGG` and `HAVING MAX(x) > 0.5` gave its 4 rows in steps of 1 s. One step of 20 s failed at the limit of 32 MiB per array.
- **Cause.** The windows of one step share their keys. A window then had a group that only its neighbour required, and built that group's array before `HAVING` rejected it.
- **Fix.** A window with text results drops the groups that its cutoff allows omitting before it builds any. Other results have no size limit, so their tables are not copied.
- **Test.** `OmittedGroupTest`, which failed with steps of 20 s.
