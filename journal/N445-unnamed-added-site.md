# N445: Tentative output can omit rows of a site that it does not name

Status: open

- **Found by** the soak, in 11 of 2,000 seeds, such as 7500240.
- **Symptom.** A version omits a row, but does not name its site as absent. In 10 of the seeds its label has a region without sites. Seed 7501952 has no added site.
- **Cause.** Not traced. A scan that does not know an added site can name only its region.
- **Fix.** Not attempted.
- **Test.** `WrongStatusSimulationTest`, expected to fail, runs `australis soak 7500240 1`.
