# N3212: A tentative result differs from that over the input which its label names

Status: open

- **Found by** the soak, in one of about 4,500 seeds: `ExactLabels` fails for one window of `soak 102002591 1`. Its counts are 3 to 6 lower than those over that input. The stable rows are right.
- **Cause.** Not diagnosed; it may also be the check's.
- **Test.** `WrongStatusSimulationTest.tentativeVersionIsTheResultThatItsLabelNames` is expected to fail.
