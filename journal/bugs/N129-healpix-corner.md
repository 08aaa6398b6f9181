# N129: `HEALPIX` gave a wrong cell at two corners

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** At RA 359.99999999999994 and declination ±41.8103 the cell did not exist, or was 58 degrees away.
- **Cause.** Rounding moved the position into a fifth quadrant, which was not wrapped.
- **Fix.** It is taken modulo 4. Stored plans keep the former function (K14).
- **Test.** `ExpressionTest.evaluatesExactly`.
