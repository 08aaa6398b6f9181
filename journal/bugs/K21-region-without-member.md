# K21: A region that is cut off as it restarts has no ingest member

Status: fixed

**Found by.** Known from the project's journal and docs.

**Symptom.** Its sources had no member to send to, and its subscribers were stalled until healing.

**Cause.** The set moves away while the region is down. It returned only after the history had been copied, and a set change needs
the catalog.

**Fix.** The set returns as soon as a home node answers. Until then, its catalog entry lists the last home members as standbys. They keep their copies and accept
live copies. Members name them to the sources, and consumers in that region read them last. A standby is in the state of an evicted member that has not
heard of its eviction, so the replication protocol and its model are unchanged.

**Choices.** A member that answers when it is evicted is no standby, since offers would fill its full or hung disk. Consumers of other regions ignore standbys,
which may be dead for good, because a trimmed or failed scan counts only once every producer has reported it.

**Cost.** A field in `ACAT` 5, and sources keep dialing the standbys of a lost region until these are drained.

**Tests.** `RestartedRegionTest` and `HomeReturnTest`.
