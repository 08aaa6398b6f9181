# N2883: one damaged block of a backup let its file be replaced

Status: fixed

- **Found by** the operator tester, a model, by reading.
- **Symptom.** A record that had lost rows would have replaced the previous backup of those rows, if another block of 256 KiB of that file was damaged.
- **Cause.** The checks of N2662 and N2663 ignored such a file.
- **Fix.** A damaged block is read as zeros, and the rest counts. In an ingest chunk, only the entries before it do, since their indexes are counted from the start.
- **Test.** `FileVerifierTest.previousFileWithADamagedBlockStillProtectsItsOtherRows`.
