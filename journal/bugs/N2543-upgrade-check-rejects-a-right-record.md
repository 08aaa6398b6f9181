# N2543: the upgrade's check of old records rejected right ones

Status: fixed in the manual

- **Found by** the operator tester, a model, who rehearsed the procedure on 18 queries.
- **Cause.** It used the query's `start`, which for a replaced query is its boundary. A replacement reads back across that boundary, and a new query does not, so the new record lacked the open window and each key's history.
- **Fix.** The procedure uses the start of the first version, and names what cannot be checked over trimmed input. With that start, the tester's four records were equal.
- **Test.** None; no code changed.
