package org.australis.ingest.replication;

import org.australis.catalog.BootMemorySection;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.BootMemory;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;

/** Keeps a copy's commit index in the boot memory, so that a later process detects a disk that was rolled back. */
final class CommitMemory {
    private static final long MIN_WRITE_INTERVAL_NANOS = Timestamps.SECOND;

    /** The content of the boot memory. {@code directory} tells the copy from one of another cluster. */
    record StoredCommit(String directory, long index) {}

    private final BootMemory bootMemory;
    private final Clock clock;
    private final String directory;
    private long storedIndex;
    private long nextWriteNanos = Long.MIN_VALUE;

    CommitMemory(Environment environment, PartitionId id, String directory) {
        this.directory = directory;
        clock = environment.clock();
        bootMemory = new BootMemorySection(environment.bootMemory(), "commit.v1/" + id);
        byte[] bytes = bootMemory.read();
        StoredCommit stored = bytes == null ? null : Json.decode(bytes, StoredCommit.class);
        storedIndex = stored != null && stored.directory().equals(directory) ? stored.index() : 0;
    }

    /** Returns an index that this copy has synced and known to be committed, or 0. */
    long getIndex() {
        return storedIndex;
    }

    /** Stores {@code index}, unless the last write was less than a second ago. */
    void recordIndex(long index) {
        if (index != storedIndex && clock.monotonicNanos() >= nextWriteNanos) {
            nextWriteNanos = clock.monotonicNanos() + MIN_WRITE_INTERVAL_NANOS;
            storedIndex = index;
            bootMemory.write(Json.encode(new StoredCommit(directory, index)));
        }
    }
}
