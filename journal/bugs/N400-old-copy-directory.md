# N400: an old directory of an ingest copy replaces the current one

Status: fixed

**Found by** the soak (`--lifecycle`, seeds 380 and 424), when a power loss undid the manual deletion of a copy. Extracting a backup over a data directory that has a
newer copy leaves the same files. The node deleted the current copy, so a sole member lost acknowledged rows.

**Cause.** `CopyDirectories` kept the last name. Names are `EPOCH-RANDOM`, which does not order two copies of one epoch.

**Fix.** The node opens each directory and continues with the most complete log. It deletes the others only when that copy has taken part in a commit and has every
retained entry. A time in the name was rejected, since it would make durability depend on the clock.

A tester suspected that a damaged old directory blocks the intact one. Emptied, zeroed, cut and altered files do not. An I/O error does until it ends, because the
unread directory may be the most complete.

**Test.** `DuplicateCopyTest`.
