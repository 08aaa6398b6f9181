package org.australis.ingest.replication;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.australis.catalog.BootMemorySection;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.BootMemory;
import org.australis.core.io.BootRegisters;
import org.australis.core.io.Environment;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.Term;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the last position that a copy has acknowledged in the boot memory. Until a reboot, a later process can so prove
 * that its disk is current, or that it was rolled back.
 */
final class PositionMemory {
    /** What release 8c515bd9 has left in the boot memory. */
    record StoredCommit(String directory, long index) {}

    private final BootRegisters registers;
    private final String name;

    /** Tells the copy from an earlier one, or from one of another cluster. */
    private final int directoryHash;

    private @Nullable LogPosition position;

    /** {@code log} is the outline of the copy on the disk. */
    PositionMemory(Environment environment, PartitionId id, String directory, LogOutline log) {
        registers = environment.bootRegisters();
        name = "ingest.v1-" + UUID.nameUUIDFromBytes(id.toString().getBytes(StandardCharsets.UTF_8));
        directoryHash = directory.hashCode();
        byte[] value = registers.readValue(name);
        if (value != null) {
            WireReader reader = new WireReader(value);
            if (reader.readInt() == directoryHash) {
                position = new LogPosition(
                        new Term(reader.readLong(), reader.readLong(), reader.readLong()), reader.readLong());
            }
        }
        BootMemory earlierMemory = new BootMemorySection(environment.bootMemory(), "commit.v1/" + id);
        byte[] earlierValue = earlierMemory.read();
        StoredCommit commit = earlierValue == null ? null : Json.decode(earlierValue, StoredCommit.class);
        if (commit != null && commit.directory().equals(directory)) {
            storePosition(log.getPosition(commit.index()));
            earlierMemory.write(Json.encode(new StoredCommit("", 0)));
        }
    }

    /** Returns null if the memory has no position of this copy. */
    @Nullable
    LogPosition getPosition() {
        return position;
    }

    void storePosition(LogPosition newPosition) {
        if (!newPosition.equals(position)) {
            position = newPosition;
            WireWriter writer = new WireWriter(Integer.BYTES + 4 * Long.BYTES);
            writer.writeInt(directoryHash);
            writer.writeLong(newPosition.term().epoch());
            writer.writeLong(newPosition.term().generation());
            writer.writeLong(newPosition.term().nonce());
            writer.writeLong(newPosition.index());
            registers.writeValue(name, writer.toByteArray());
        }
    }

    void deletePosition() {
        position = null;
        registers.deleteValue(name);
    }
}
