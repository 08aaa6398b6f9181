# N404: a damaged index of the last ingest chunk stops a starting node

Status: fixed

**Found by** the soak (seed 7730186). The node exited just after its start. Nothing was lost.

**Cause.** A start verifies the last file. If that is then removed as empty or damaged, an unverified sealed chunk is the last one. The first sync loaded its index, and
nothing caught the checksum error.

**Fix.** A sync skips a sealed chunk that is not loaded. A later read or the scrub finds the damage.

**Test.** `DamagedIndexTest`.
