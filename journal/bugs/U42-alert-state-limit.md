# U42: A subscriber without a time in its key fails at 2,000,000 ids

Status: ruled out; only the limit could be moved

It was listed from the manual, by a model. With such a key any id can recur at any time, and [K15](K15-limits-of-alert-identity.md) proves that no bounded state then sends `new` once per id.
A subscriber must either fail or repeat a trigger. It fails before it applies the event and keeps its state, so nothing is lost, and `--forget-after` resumes it with the bound that the key lacks.
An index on disk would move the limit to the size of the disk, and was not built.
