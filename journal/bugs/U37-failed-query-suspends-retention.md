# U37: A failed query suspends the retention of its tables

Status: a documented condition

Known from the manual; only read. The ingest logs grow until an operator resumes, replaces or drops the query, and `status` names the tables.

Trimming would delete input that the record still needs, and so leave a permanent gap in it. Keeping it loses nothing: a full disk refuses input, which stays with its sources.
An outdated plan that cannot be replaced fails for the same reason, since it would otherwise add wrong rows to the record.
