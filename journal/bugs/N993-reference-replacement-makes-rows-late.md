# N993: Replacing a reference table under load makes rows late

Status: open

In one run of Sky Watch with 30 readers of the table, 72 rows were late, the worst after 3.46 s, and output was tentative for about 10 s. The record was exact.
[Schema changes](../schema-changes.md) has the design.
