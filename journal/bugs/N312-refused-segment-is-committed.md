# N312: a segment that was refused for a pause was in the record

Status: fixed

**Found by** the simulation of the life cycle (`soak 7241149 1 --lifecycle`).

**Cause.** A refusal counts once its log position is committed. Before that, a new term made the source send its live segments again, and a `RESUME` let the primary
log that one. The source then reported the first receipt.

**Fix.** Only the refusal of a segment's last transmission counts.

**Not reproduced.** An earlier transmission on a broken session could in theory reach a primary after both the refusal and a `RESUME`.

**Test.** `OutdatedRefusalTest`.

**Later reproduced** in another form, and [fixed](../restored-copies.md#a-refusal-that-a-later-transmission-contradicts-n312).
