package org.australis.protocol.admin;

import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.schema.Schema;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** A message of a session of the service SELECT. A session runs one statement, which its close cancels. Added fields are ignored. */
public sealed interface SelectMessage {
    int VERSION = 1;

    /** From the client: one SELECT or DESCRIBE. */
    record Start(String sql) implements SelectMessage {}

    /** From the client: permits one more {@link Rows} or {@link End}. */
    record Credit() implements SelectMessage {}

    /** The first answer, unless that is a {@link Failure}. */
    record Columns(Schema schema) implements SelectMessage {}

    /** The next rows, in order. */
    record Rows(Batch rows) implements SelectMessage {}

    /** The result is complete. */
    record End(String message) implements SelectMessage {}

    /** The statement has failed, and the earlier rows are not its whole result. */
    record Failure(AustralisException.Code code, String message) implements SelectMessage {}

    default void write(WireWriter writer) {
        writer.writeVarLong(VERSION);
        switch (this) {
            case Start start -> {
                writer.writeByte(0);
                writer.writeString(start.sql());
            }
            case Credit _ -> writer.writeByte(1);
            case Columns columns -> {
                writer.writeByte(2);
                writer.writeBytes(Json.encode(columns.schema()));
            }
            case Rows rows -> {
                writer.writeByte(3);
                DividedBatchCodec.writeBatch(writer, rows.rows());
            }
            case End end -> {
                writer.writeByte(4);
                writer.writeString(end.message());
            }
            case Failure failure -> {
                writer.writeByte(5);
                writer.writeEnum(failure.code());
                writer.writeString(failure.message());
            }
        }
    }

    static SelectMessage read(WireReader reader) {
        long version = reader.readVarLong();
        if (version != VERSION) {
            throw reader.createError("the SELECT message has version " + version + "; expected " + VERSION);
        }
        int type = reader.readByte();
        return switch (type) {
            case 0 -> new Start(reader.readString());
            case 1 -> new Credit();
            case 2 -> new Columns(Json.decode(reader.readBytes(), Schema.class));
            case 3 -> new Rows(DividedBatchCodec.readBatch(reader));
            case 4 -> new End(reader.readString());
            case 5 -> new Failure(reader.readEnum(AustralisException.Code.values()), reader.readString());
            default -> throw reader.createError("unknown SELECT message type " + type);
        };
    }
}
