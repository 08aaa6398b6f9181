# N650: the simulation rejected true tentative rows of a semi-join

Status: fixed

- **Found by** the soak: seed 7720170 reported a safety violation. The product was right.
- **Cause.** A semi-join emits a row at its first match, which can be later in a subset of the input. `SubsetOracle` looked for the earlier
  result time only in the query's expected rows, but that time was before the query's start.
- **Fix.** It searches the result from the beginning of time. The bound of one lookback is unchanged.
- **Test.** `SubsetOracleTest`.
