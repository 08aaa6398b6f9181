# N990: many queries in all regions overload one machine

Status: open

[relocation.md](../relocation.md#the-cost-of-all-regions) has the run. The cause is not traced, and there is no test.
