# N2048: Python stored 1207 as `'1207.0'`, and rounded long doubles

Status: fixed

- **Found by** the client tester, a model: neither gave an error.
- **Cause.** A float for a `VARCHAR` became its Python text, and every float column was sent as float64.
- **Fix.** A float for a `VARCHAR` is refused. A long double for an exact type is sent as text.
- **Rejected.** Refusing only whole numbers: a stream would fail at its first such value, and `1.10` would still become `'1.1'`.
- **Cost.** A program that sends floats to a `VARCHAR` must format them.
- **Test.** `test_float_for_a_varchar_is_refused`, `test_long_double_column_keeps_its_digits_in_a_decimal`.
