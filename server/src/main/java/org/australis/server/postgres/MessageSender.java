package org.australis.server.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.server.select.PostgresType;
import org.jspecify.annotations.Nullable;

/** Encodes the messages to one client. A write blocks while the client does not read, and throws {@link UncheckedIOException} once it has left. */
final class MessageSender {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int MAX_BODY_BYTES = 1 << 30;
    private static final long WRITE_TIMEOUT_SECONDS = 600;

    private final Channel channel;
    private ByteBuf buffer = createBuffer();

    /** Writes the same bytes at each call. */
    interface BodyWriter {
        void writeBody(OutputStream output) throws IOException;
    }

    MessageSender(Channel channel) {
        this.channel = channel;
    }

    void sendMessage(char type) {
        sendMessage(type, _ -> {});
    }

    void sendMessage(char type, Consumer<ByteBuf> bodyWriter) {
        int start = buffer.writerIndex();
        try {
            bodyWriter.accept(buffer.writeByte(type).writeInt(0));
        } catch (RuntimeException exception) {
            buffer.writerIndex(start);
            throw exception;
        }
        buffer.setInt(start + 1, buffer.writerIndex() - start - 1);
    }

    /** Sends a message of any size in bounded memory. It waits for the client only while {@code mayWait} holds. */
    void streamMessage(char type, BodyWriter writer, BooleanSupplier mayWait) {
        MeasuringStream measurement = measureBody(writer);
        if (measurement.byteCount <= BUFFER_BYTES) {
            sendMessage(type, body -> body.writeBytes(measurement.prefix));
        } else {
            streamBody(type, measurement.byteCount, writer, mayWait);
        }
    }

    void sendStrings(char type, String... values) {
        sendMessage(type, body -> Stream.of(values).forEach(value -> writeString(body, value)));
    }

    void sendError(AustralisException error, boolean isFatal) {
        String severity = isFatal ? "FATAL" : "ERROR";
        List<String> fields = new ArrayList<>(
                List.of("S" + severity, "V" + severity, "C" + getSqlState(error), "M" + error.getMessage()));
        if (error instanceof PostgresException recognized
                && !recognized.getRoutine().isEmpty()) {
            fields.add("R" + recognized.getRoutine());
        }
        fields.add("");
        sendStrings('E', fields.toArray(String[]::new));
    }

    void sendNotice(String message) {
        sendStrings('N', "SNOTICE", "VNOTICE", "C00000", "M" + message, "");
    }

    /** {@code schema} is null for a statement without rows. {@code isBinary} tests the format of a column. */
    void sendRowDescription(@Nullable Schema schema, IntPredicate isBinary) {
        if (schema == null) {
            sendMessage('n');
            return;
        }
        sendMessage('T', body -> {
            body.writeShort(schema.size());
            for (int column = 0; column < schema.size(); column++) {
                PostgresType type = PostgresType.fromDataType(schema.getType(column));
                writeString(body, schema.getField(column).name());
                body.writeInt(0)
                        .writeShort(0)
                        .writeInt(type.getOid())
                        .writeShort(type.getLength())
                        .writeInt(-1)
                        .writeShort(isBinary.test(column) ? 1 : 0);
            }
        });
    }

    /**
     * Returns false if it has stopped waiting for the client after the row, because {@code mayWait} no longer holds. Within a row, that ends
     * the connection.
     */
    boolean trySendRow(Schema schema, Batch rows, int row, IntPredicate isBinary, BooleanSupplier mayWait) {
        if (countVariableBytes(rows, row) > BUFFER_BYTES) {
            streamRow(schema, rows, row, isBinary, mayWait);
            return true;
        }
        sendMessage('D', body -> {
            body.writeShort(schema.size());
            for (int column = 0; column < schema.size(); column++) {
                Object value = Values.readObject(rows.getColumn(column), row, schema.getType(column));
                int start = body.writeInt(-1).writerIndex();
                if (value != null) {
                    ValueCodec.writeValue(body, value, isBinary.test(column));
                    body.setInt(start - Integer.BYTES, body.writerIndex() - start);
                }
            }
        });
        return buffer.readableBytes() < BUFFER_BYTES || tryFlush(mayWait);
    }

    void flushIfFull() {
        if (buffer.readableBytes() >= BUFFER_BYTES) {
            flush();
        }
    }

    void flush() {
        flush(() -> true);
    }

    /** Waits for the client only while {@code mayWait} holds. */
    void flush(BooleanSupplier mayWait) {
        if (!tryFlush(mayWait)) {
            throw createIdleClientError();
        }
    }

    private static UncheckedIOException createIdleClientError() {
        return new UncheckedIOException(new IOException("the client does not read"));
    }

    /** Returns false, and leaves the write queued, if the client has not read it while {@code mayWait} held. */
    private boolean tryFlush(BooleanSupplier mayWait) {
        ChannelFuture write = channel.writeAndFlush(buffer);
        buffer = createBuffer();
        for (int second = 0; !write.awaitUninterruptibly(1, TimeUnit.SECONDS); second++) {
            if (second >= WRITE_TIMEOUT_SECONDS) {
                throw createIdleClientError();
            }
            if (!mayWait.getAsBoolean()) {
                return false;
            }
        }
        if (!write.isSuccess()) {
            throw new UncheckedIOException(new IOException("cannot write to the client", write.cause()));
        }
        return true;
    }

    static void writeString(ByteBuf body, String value) {
        body.writeCharSequence(value.replace('\0', '\uFFFD'), StandardCharsets.UTF_8);
        body.writeByte(0);
    }

    private static long countVariableBytes(Batch rows, int row) {
        long byteCount = 0;
        for (Column column : rows.columns()) {
            byteCount += column instanceof Column.Bytes bytes ? bytes.getLength(row) : 0;
        }
        return byteCount;
    }

    private void streamRow(Schema schema, Batch rows, int row, IntPredicate isBinary, BooleanSupplier mayWait) {
        List<BodyWriter> values = IntStream.range(0, schema.size())
                .<BodyWriter>mapToObj(column -> output -> ValueCodec.streamValue(
                        output, rows.getColumn(column), row, schema.getType(column), isBinary.test(column)))
                .toList();
        long[] lengths =
                values.stream().mapToLong(value -> measureBody(value).byteCount).toArray();
        BodyWriter rowWriter = output -> {
            DataOutputStream data = new DataOutputStream(output);
            data.writeShort(lengths.length);
            for (int column = 0; column < lengths.length; column++) {
                data.writeInt(rows.getColumn(column).isNull(row) ? -1 : (int) lengths[column]);
                values.get(column).writeBody(output);
            }
        };
        streamBody(
                'D',
                Short.BYTES
                        + (long) Integer.BYTES * lengths.length
                        + LongStream.of(lengths).sum(),
                rowWriter,
                mayWait);
    }

    private void streamBody(char type, long byteCount, BodyWriter writer, BooleanSupplier mayWait) {
        if (byteCount > MAX_BODY_BYTES) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a row has " + byteCount + " bytes, but a PostgreSQL message has at most " + MAX_BODY_BYTES);
        }
        buffer.writeByte(type).writeInt(Integer.BYTES + (int) byteCount);
        writeBody(writer, new ArrayStream() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                for (int index = 0; index < length; index += BUFFER_BYTES) {
                    buffer.writeBytes(bytes, offset + index, Math.min(BUFFER_BYTES, length - index));
                    if (buffer.readableBytes() >= BUFFER_BYTES) {
                        MessageSender.this.flush(mayWait);
                    }
                }
            }
        });
    }

    private static MeasuringStream measureBody(BodyWriter writer) {
        MeasuringStream measurement = new MeasuringStream();
        writeBody(writer, measurement);
        return measurement;
    }

    private static void writeBody(BodyWriter writer, OutputStream output) {
        try {
            writer.writeBody(output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private abstract static class ArrayStream extends OutputStream {
        @Override
        public final void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public abstract void write(byte[] bytes, int offset, int length);
    }

    /** Counts its bytes, and keeps them while they fit one buffer. */
    private static final class MeasuringStream extends ArrayStream {
        final ByteBuf prefix = createBuffer();
        long byteCount;

        @Override
        public void write(byte[] bytes, int offset, int length) {
            byteCount += length;
            if (byteCount <= BUFFER_BYTES) {
                prefix.writeBytes(bytes, offset, length);
            }
        }
    }

    /** An unpooled heap buffer needs no release. */
    private static ByteBuf createBuffer() {
        return Unpooled.buffer();
    }

    private static String getSqlState(AustralisException error) {
        return error instanceof PostgresException recognized
                ? recognized.getSqlState()
                : switch (error.code()) {
                    case INVALID -> "42000";
                    case NOT_FOUND -> "42704";
                    case CONFLICT, TRIMMED, RESTORED -> "55000";
                    case UNAUTHORIZED -> "28P01";
                    case FORBIDDEN -> "42501";
                    case LIMIT_EXCEEDED -> "54000";
                    case UNAVAILABLE -> "58000";
                    case CORRUPT -> "08P01";
                    case INTERNAL -> "XX000";
                };
    }
}
