package org.australis.connectors.input;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.jspecify.annotations.Nullable;

/** Finds the stream of each row, checks the row against it, and fills in the stream and site columns. Thread-safe. */
public final class StreamAssigner {
    private final TableDefinition table;
    private final Map<Object, KnownStream> streamsByValue = new ConcurrentHashMap<>();
    private final StreamFinder finder;
    private final @Nullable KnownStream defaultStream;
    private final @Nullable String unknownStreamCause;

    /** Finds the streams that are created later. Any thread may call it. */
    public interface StreamFinder {
        /** Returns the stream with {@code value} if it is accepted and has existed at {@code readNanos}, or else null. */
        @Nullable
        StreamDescription findStream(Object value, long readNanos);
    }

    private record KnownStream(
            String name, Object value, @Nullable Object site, long start) {}

    /**
     * @param defaultStream the stream of the rows that name none
     * @param unknownStreamCause why a row of any other stream is rejected, beginning with "is not", or null to accept such rows
     */
    public StreamAssigner(
            TableDefinition table,
            List<StreamDescription> streams,
            @Nullable StreamDescription defaultStream,
            @Nullable String unknownStreamCause) {
        this(table, streams, defaultStream, unknownStreamCause, (_, _) -> null);
    }

    public StreamAssigner(
            TableDefinition table,
            List<StreamDescription> streams,
            @Nullable StreamDescription defaultStream,
            @Nullable String unknownStreamCause,
            StreamFinder finder) {
        this.table = table;
        this.finder = finder;
        this.defaultStream = defaultStream == null ? null : convertStream(defaultStream);
        this.unknownStreamCause = unknownStreamCause;
        streams.stream().map(this::convertStream).forEach(stream -> streamsByValue.put(stream.value(), stream));
    }

    /** Returns the assigner of a reference table, which has no streams. */
    public static StreamAssigner createEmpty(TableDefinition table) {
        return new StreamAssigner(table, List.of(), null, null);
    }

    /** Returns the value that the rows of a stream have in the stream column, or its name if there is no such column. */
    public static Object convertStreamName(TableDefinition table, String name) {
        return convertText(table, table.streamColumn(), name, name);
    }

    /** Completes the converted values of a row that was read by {@code readNanos}, or throws {@link ColumnException}. */
    void assignStream(@Nullable Object[] values, long time, long readNanos) {
        Object value = table.streamColumn() < 0 ? null : values[table.streamColumn()];
        KnownStream stream = value == null ? defaultStream : findStream(value, readNanos);
        if (stream == null) {
            if (value == null && table.streamColumn() >= 0) {
                throw new ColumnException(table.streamColumn(), "the row names no stream, and there is no default one");
            }
            if (value != null && unknownStreamCause != null) {
                throw new ColumnException(
                        table.streamColumn(),
                        "stream " + Values.quoteText(value.toString()) + " " + unknownStreamCause);
            }
            return;
        }
        if (time < stream.start()) {
            throw new ColumnException(
                    table.timeColumn(),
                    Timestamps.format(time) + " is before the start of stream '" + stream.name() + "', "
                            + Timestamps.format(stream.start()));
        }
        if (table.streamColumn() >= 0) {
            values[table.streamColumn()] = stream.value();
        }
        // Only a local run, which accepts any stream, also accepts any site for a stream without one.
        if (table.siteColumn() >= 0 && (stream.site() != null || unknownStreamCause != null)) {
            Object site = values[table.siteColumn()];
            if (site != null && !site.equals(stream.site())) {
                throw new ColumnException(
                        table.siteColumn(),
                        "the row has site " + Values.quoteText(site.toString()) + ", but stream '" + stream.name()
                                + (stream.site() == null ? "' has no site" : "' has site '" + stream.site() + "'"));
            }
            values[table.siteColumn()] = stream.site();
        }
    }

    /** Like {@link #assignStream} for each row. It replaces the stream and site columns in {@code columns}. */
    void assignStreams(Column[] columns, long[] times, int rowCount) {
        int[] indexes = IntStream.of(table.streamColumn(), table.siteColumn())
                .filter(column -> column >= 0)
                .distinct()
                .toArray();
        DataType[] types =
                Arrays.stream(indexes).mapToObj(table.schema()::getType).toArray(DataType[]::new);
        ColumnBuilder[] builders = Arrays.stream(types)
                .map(type -> new ColumnBuilder(type.physicalType(), rowCount))
                .toArray(ColumnBuilder[]::new);
        @Nullable Object[] values = new Object[columns.length];
        long readNanos = System.nanoTime();
        for (int row = 0; row < rowCount; row++) {
            for (int index = 0; index < indexes.length; index++) {
                values[indexes[index]] = Values.readObject(columns[indexes[index]], row, types[index]);
            }
            assignStream(values, times[row], readNanos);
            for (int index = 0; index < indexes.length; index++) {
                Values.appendConverted(builders[index], values[indexes[index]]);
            }
        }
        for (int index = 0; index < indexes.length; index++) {
            columns[indexes[index]] = builders[index].build();
        }
    }

    private @Nullable KnownStream findStream(Object value, long readNanos) {
        KnownStream stream = streamsByValue.get(value);
        StreamDescription newStream = stream == null ? finder.findStream(value, readNanos) : null;
        return newStream == null ? stream : streamsByValue.computeIfAbsent(value, _ -> convertStream(newStream));
    }

    private KnownStream convertStream(StreamDescription stream) {
        return new KnownStream(
                stream.name(),
                convertStreamName(table, stream.name()),
                stream.site().isEmpty() ? null : convertText(table, table.siteColumn(), stream.site(), stream.name()),
                stream.start());
    }

    private static Object convertText(TableDefinition table, int column, String text, String streamName) {
        try {
            return column < 0
                    ? text
                    : Objects.requireNonNull(Values.convertObject(table.schema().getType(column), text));
        } catch (AustralisException exception) {
            throw AustralisException.invalid("stream '" + streamName + "', column '"
                    + table.schema().getField(column).name() + "': " + exception.getMessage());
        }
    }
}
