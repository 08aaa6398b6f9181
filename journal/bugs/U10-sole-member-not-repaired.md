# U10: A resend did not repair a damaged entry that no member has

Status: fixed

Known from [the limits of N401](N401-sole-member-damage.md), and reproduced in the simulation. The only copy of an entry was damaged, and an identical resend got `trimmed`.

**Cause.** The salvage keeps only the intact entries, so the log had no digest to compare the resend with.

**Fix.** The damaged file is kept, and its index has the span, row count and digest of each entry. If a resend cannot be compared and no holder has the entries, the primary reads that index.
It stores each part of the resend that equals a lost entry at its old index. The entry's term must be the committed one, since files of replaced entries have the same suffix.
Other members copy it, and `ALTER QUERY ... RESUME` recomputes the gap of a record. No format changes.

**What cannot be repaired.** Without an intact index, as when a restart finds damage in the unsealed chunk, nothing is left to compare with. A resend must cover the rows of a whole entry.

**Tests.** `DamagedSoleMemberTest.identicalResendRepairsTheEntry` and `.resendWithOtherRowsRepairsNothing`.
