# U10: A resend does not repair a damaged entry of a sole ingest member

Status: open

Known from [the limits of N401](N401-sole-member-damage.md), and reproduced in the simulation. The only copy is damaged, which is outside the fault model. Readers get an error that names the gap, so nothing is silent.

**Not built.** The resend would have to become the entry at its old index, after a comparison with the digest in the chunk's index, and the queries that have passed the gap would have to repair it.

**Test.** `DamagedSoleMemberTest.identicalResendRepairsTheEntry` is expected to fail.
