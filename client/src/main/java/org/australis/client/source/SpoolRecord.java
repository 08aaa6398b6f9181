package org.australis.client.source;

import java.util.Map;
import java.util.stream.Collectors;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** A record of a durable spool. */
sealed interface SpoolRecord {
    /** The ordinals are part of the file format. */
    enum Type {
        CHECKPOINT,
        ADDITION,
        RELEASE
    }

    /** Begins a file. Entries before {@code firstId} are released, even if a power loss has restored their file. */
    record Checkpoint(long firstId, Map<String, Long> acknowledgedBoundaries) implements SpoolRecord {}

    /** Adds an entry. */
    record Addition(long id, SegmentExtent extent, byte[] rows) implements SpoolRecord {}

    /** Removes an entry. {@code acknowledgedExtent} is {@link SegmentExtent#NONE} unless it was acknowledged. */
    record Release(long id, SegmentExtent acknowledgedExtent) implements SpoolRecord {}

    static SpoolRecord decode(byte[] bytes) {
        WireReader reader = new WireReader(bytes);
        return switch (reader.readEnum(Type.values())) {
            case CHECKPOINT ->
                new Checkpoint(
                        reader.readVarLong(),
                        reader.readList(_ -> Map.entry(reader.readString(), reader.readLong())).stream()
                                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (_, _) -> {
                                    throw reader.createError("a spool record names a stream twice");
                                })));
            case ADDITION -> new Addition(reader.readVarLong(), SegmentExtent.read(reader), reader.readBytes());
            case RELEASE -> new Release(reader.readVarLong(), SegmentExtent.read(reader));
        };
    }

    default byte[] encode() {
        WireWriter writer = new WireWriter();
        switch (this) {
            case Checkpoint(long firstId, Map<String, Long> boundaries) -> {
                writer.writeEnum(Type.CHECKPOINT);
                writer.writeVarLong(firstId);
                writer.writeList(boundaries.entrySet(), (_, boundary) -> {
                    writer.writeString(boundary.getKey());
                    writer.writeLong(boundary.getValue());
                });
            }
            case Addition(long id, SegmentExtent extent, byte[] rows) -> {
                writer.writeEnum(Type.ADDITION);
                writer.writeVarLong(id);
                extent.write(writer);
                writer.writeBytes(rows);
            }
            case Release(long id, SegmentExtent extent) -> {
                writer.writeEnum(Type.RELEASE);
                writer.writeVarLong(id);
                extent.write(writer);
            }
        }
        return writer.toByteArray();
    }
}
