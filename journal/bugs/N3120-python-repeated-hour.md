# N3120: Python stores NULL for datetimes in the repeated hour of a DST change

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** In a call with over 50 rows and repeated values, each zone-aware `datetime` with `fold=1` became NULL if its wall-clock time also occurred with `fold=0`. In the time column, the call was refused.
- **Cause.** `pandas.to_datetime` converts the distinct values once. The two datetimes compare equal, so its cache had only one, and the lookup of the other gave NaT.
- **Fix.** The only such call passes `cache=False`.
- **Test.** `test_datetimes_of_a_repeated_hour_are_distinct_instants`.
