package org.australis.dataflow;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.BootRegisters;
import org.jspecify.annotations.Nullable;

/** The time beyond which a replica has delivered no stable output, kept across a restart of the process. */
final class DeliveryRegister {
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final String NAME_SEPARATOR = "\n";

    /** {@code frontier} also covers each earlier peer that is not among {@code replicas}. */
    record Value(long frontier, List<String> replicas) {}

    private final BootRegisters registers;
    private final String name;
    /** A new cluster in the same data directory uses the same query ids. */
    private final int versionHash;

    private @Nullable Value value;

    DeliveryRegister(BootRegisters registers, FragmentId id, QueryEntry version) {
        this.registers = registers;
        name = id.toName();
        versionHash = Objects.hash(version.sql(), version.computeRecordStart());
        byte[] bytes = registers.readValue(name);
        if (bytes != null && bytes.length > HEADER_BYTES) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            long frontier = buffer.getLong();
            if (buffer.getInt() == versionHash) {
                value = new Value(
                        frontier,
                        List.of(StandardCharsets.UTF_8.decode(buffer).toString().split(NAME_SEPARATOR, -1)));
            }
        }
    }

    /** Returns null if the value is lost or deleted. */
    @Nullable
    Value findValue() {
        return value;
    }

    /** The stored frontier never decreases. */
    void advanceFrontier(long frontier, List<String> replicas) {
        Value previous = value;
        if (previous == null || !previous.replicas().equals(replicas)) {
            deleteValue();
        } else if (frontier <= previous.frontier()) {
            return;
        }
        Value next = new Value(previous == null ? frontier : Math.max(frontier, previous.frontier()), replicas);
        byte[] names = String.join(NAME_SEPARATOR, replicas).getBytes(StandardCharsets.UTF_8);
        registers.writeValue(
                name,
                ByteBuffer.allocate(HEADER_BYTES + names.length)
                        .putLong(next.frontier())
                        .putInt(versionHash)
                        .put(names)
                        .array());
        value = next;
    }

    void deleteValue() {
        registers.deleteValue(name);
        value = null;
    }
}
