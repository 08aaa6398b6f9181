# N2047: A state file of another cluster was accepted

Status: fixed

- **Found by** the client tester, a model: after a cluster was created again, `subscribe --state` and Python gave 0 of 10 alerts without an error.
- **Cause.** A reader identifies its query by an id, and each new cluster counted from 1. The state of `publish` and the cursors of HTTP had the same fault.
- **Fix.** Ids always exceed the node's start time in milliseconds, as they already did after a restart ([N245](N245-query-id-after-early-backup.md)). No stored format changes, and earlier state files are checked too. An id that merely lies between those of a query's versions is refused.
- **Rejected.** A creation time in each description: it needs new versions of three stored formats, and covers neither HTTP cursors nor existing files.
- **Cost.** An id has 13 digits, and 5 more bytes on the wire, from the first query on.
- **Not covered.** Two clusters of an earlier release, or two whose nodes started within as many milliseconds as they have queries, can still have equal ids.
- **Test.** `RestoredQueryIdTest.laterClusterReusesNoId`, `RecordCursorTest.cursorWhoseIdIsBetweenTheVersionsOfAnotherQueryIsRefused`, `test_state_file_whose_id_is_between_the_versions_of_another_query_is_refused`.
