# N200: `DROP QUERY` does not stop a query whose replacement starts later

Status: open

- **Found by** the tester of the operations fixes, a model.
- **Steps.** Replace a query with a `start` one day ahead, drop it, and send more rows 10 s later.
- **Symptom.** The statement succeeds and `SHOW QUERIES` lists `q` as `dropped`, but `q@1` stays `finishing`. A subscriber got all 980 new rows and no end.
- **Cause.** Since [N151](N151-drop-during-replacement.md), `SchemaEditor.dropQuery` skips each replaced version that has not failed, however far ahead
  its boundary is. The previous release stopped it.
- **Not attempted.** Ending that version at a fence, and deleting the versions that begin after the fence.
- **Test.** `DropQueryTest.dropStopsAQueryWhoseReplacementStartsLater`, which is expected to fail.
