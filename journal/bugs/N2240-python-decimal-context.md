# N2240: The program's decimal precision changed tolerances and intervals

Status: fixed

- **Found by** the client tester, a model, as a lead; a unit test confirmed it.
- **Cause.** Python's `Decimal` arithmetic rounds to the context of the calling thread.
- **Fix.** The matcher uses an exact context, and intervals use `Fraction`.
- **Test.** `test_decimal_precision_of_the_program_changes_no_result`.
