# N460: an overload computes a span more often than its budget allows

Status: open

- **Found by** a developer, a model, with the consecutive seeds of [C4](C4-overload-exemptions.md).
- **Symptom.** In `soak 4 1 --overload`, a replica computes one span 4 times, against 3. The output is right.
- **Cause.** In the traced seeds, a late stage of a chain revised a span twice, or a scan recomputed it three times. [K10](K10-mixed-lineages.md) allows a
  repeated revision in an overload if the newest rows would otherwise be withheld, which is the likely reason for the former.
- **Fix.** Not attempted. Since the [absent spans are exact](K12-vanishing-tentative-rows.md#exact-spans), the seeds 1, 7 and 51 are within the budget.
- **What remains** after [fewer trees](../late-tentative-work.md). In `soak 101 1 --overload 70 --triggers PAUSE`, and seed 110, a stage runs the trees of both heads for their first steps, because its own
  is not viable while it awaits the root. A trailing lane or a requested tree is then the fourth computation. An own tree that awaits its root could keep the other on standby; that was not tried.
- **Test.** `OverloadSimulationTest` requires the budget of its seeds. `OverloadKnownIssuesTest.spanComputationsStayWithinTheirBudgetAfterAPause` runs seed 101 and is expected to fail.
