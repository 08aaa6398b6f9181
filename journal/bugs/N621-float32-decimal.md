# N621: A float32 column got further digits in a `DECIMAL`

Status: fixed

A model suspected it from the code, and the test reproduced it. From a DataFrame, 1234.56 became 1234.560059. A cast and a dict gave 1234.560000.

**Cause.** The Python client widened the column to float64.

**Fix.** It sends the shortest text of each float32.

**Cost.** Such a column is sent as text. A resend of rows that an earlier client has sent with further digits is refused as a conflict.

**Test.** `test_float32_column_is_a_decimal_by_its_shortest_text`.
