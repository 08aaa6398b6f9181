# N2145: Python refused the times of a FITS table

Status: fixed

- **Found by** the client tester, a model: they are bytes. An unsorted big-endian frame and a `FITS_rec` raised a plain `ValueError`.
- **Cause.** Only the other types were decoded, and pandas cannot reorder big-endian columns.
- **Fix.** Times are decoded too, and columns get the native byte order. A row that is no mapping raises `invalid`.
- **Test.** `test_unsorted_fits_columns_are_sent`.
