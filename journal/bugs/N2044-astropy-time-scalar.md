# N2044: A TAI `Time` in a dict was committed 37 s late

Status: fixed

- **Found by** the client tester, a model: it also lost its digits after the millisecond.
- **Cause.** pandas parses the display text of any object.
- **Fix.** A time is text, a datetime or a `Time`, which is converted as in a table. Any other object, a leap second and a tenth fractional digit raise `invalid`.
- **Test.** `test_time_scalars_and_bytes_are_utc_instants`, `test_time_without_a_certain_instant_is_refused`.
