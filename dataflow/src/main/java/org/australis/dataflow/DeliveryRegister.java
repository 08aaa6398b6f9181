package org.australis.dataflow;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.BootRegisters;
import org.jspecify.annotations.Nullable;

/**
 * The time beyond which a replica has delivered no stable output, kept across a restart of the process. It is valid only for the
 * replica set with which it was written, since a peer that is evicted meanwhile may have delivered more.
 */
final class DeliveryRegister {
    private static final int VALUE_BYTES = 3 * Long.BYTES;

    private final BootRegisters registers;
    private final String name;
    private final UUID assignmentHash;
    private @Nullable Long writtenFrontier;

    DeliveryRegister(BootRegisters registers, FragmentId id, QueryEntry version) {
        this.registers = registers;
        name = id.toName();
        assignmentHash = UUID.nameUUIDFromBytes(
                List.of(version.sql(), version.computeRecordStart(), version.listReplicas(id.stage(), id.partition()))
                        .toString()
                        .getBytes(StandardCharsets.UTF_8));
    }

    /** Returns null if the value is lost, or is that of another assignment. */
    @Nullable
    Long readFrontier() {
        byte[] value = registers.readValue(name);
        if (value == null || value.length != VALUE_BYTES) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(value);
        return new UUID(buffer.getLong(), buffer.getLong()).equals(assignmentHash) ? buffer.getLong() : null;
    }

    /** Does nothing if this instance has written a later {@code frontier}. */
    void advanceFrontier(long frontier) {
        if (writtenFrontier == null || frontier > writtenFrontier) {
            registers.writeValue(
                    name,
                    ByteBuffer.allocate(VALUE_BYTES)
                            .putLong(assignmentHash.getMostSignificantBits())
                            .putLong(assignmentHash.getLeastSignificantBits())
                            .putLong(frontier)
                            .array());
            writtenFrontier = frontier;
        }
    }
}
