# N482: `ROUND` of an 18-digit `DECIMAL` was NULL if it carried

Status: fixed

- **Found by** the SQL tester, a model: `ROUND(p, 2)` of 0.997 in a `DECIMAL(18, 18)`.
- **Cause.** The rounding functions capped their result at 18 digits by a rule of their own.
- **Fix.** They use `Types.createDecimal`, like other arithmetic.
- **Test.** `WideDecimalTest.roundingCarriesIntoANineteenthDigit`.
