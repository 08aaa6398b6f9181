package org.australis.ingest.store;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.Field;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;

/** Relates the stream and site columns of a table to the streams of a partition. */
public final class StreamColumns {
    private final TableDefinition table;
    private final List<TableEntry.Stream> streams;
    private final Long2IntMap indexesByNumber = new Long2IntOpenHashMap();
    private final Map<String, Integer> indexesByText = new HashMap<>();
    private final Column streamValues;
    private final Column siteValues;

    /** Throws INVALID if the name or site of a stream is not a value of its column. */
    public StreamColumns(TableDefinition table, List<TableEntry.Stream> streams) {
        this.table = table;
        this.streams = streams;
        streamValues = buildColumn(table.streamColumn(), TableEntry.Stream::name);
        siteValues = buildColumn(table.siteColumn(), TableEntry.Stream::site);
        indexesByNumber.defaultReturnValue(-1);
        for (int index = 0; index < streams.size() && table.streamColumn() >= 0; index++) {
            if (streamValues instanceof Column.Bytes bytes) {
                indexesByText.put(bytes.getString(index), index);
            } else {
                indexesByNumber.put(getNumber(streamValues, index), index);
            }
        }
    }

    public TableDefinition getTable() {
        return table;
    }

    public List<TableEntry.Stream> getStreams() {
        return streams;
    }

    /** Returns each stream's value of the stream column. */
    public Column getStreamValues() {
        return streamValues;
    }

    /** Returns each stream's value of the site column. It is NULL for a stream without a site. */
    public Column getSiteValues() {
        return siteValues;
    }

    /** Returns a key that is equal for the streams whose sites are the same value of the site column, such as 1 and 01. */
    public Object getSiteKey(int streamIndex) {
        String site = streams.get(streamIndex).site();
        return table.siteColumn() < 0 || site.isEmpty() || siteValues instanceof Column.Bytes
                ? site
                : getNumber(siteValues, streamIndex);
    }

    /** Returns the index of the newest stream that has the value of {@code column} at {@code row}, or -1. */
    public int findStreamIndex(Column column, int row) {
        if (column.isNull(row)) {
            return -1;
        }
        return column instanceof Column.Bytes bytes
                ? indexesByText.getOrDefault(bytes.getString(row), -1)
                : indexesByNumber.get(getNumber(column, row));
    }

    /** Returns those rows of a segment that belong to {@code part}. */
    public Batch selectRows(LogEntry.Segment segment, Batch rows, StreamSpan part) {
        StreamSet excludedStreams = segment.streams().createCopy();
        excludedStreams.andNot(part.streams());
        if (excludedStreams.equals(segment.streams())) {
            return Batch.EMPTY;
        }
        Batch slice = rows.slice(part.from(), part.to());
        if (excludedStreams.isEmpty() || slice.isEmpty()) {
            return slice;
        }
        Column column = slice.getColumn(table.streamColumn());
        int[] selected = IntStream.range(0, slice.rowCount())
                .filter(row -> !excludedStreams.get(findStreamIndex(column, row)))
                .toArray();
        return selected.length == 0 ? Batch.EMPTY : slice.gather(selected, selected.length);
    }

    private Column buildColumn(int columnIndex, Function<TableEntry.Stream, String> textGetter) {
        if (columnIndex < 0) {
            return new Column.Ints(new int[0], null);
        }
        Field field = table.schema().getField(columnIndex);
        ColumnBuilder builder = new ColumnBuilder(field.type().physicalType(), streams.size());
        for (TableEntry.Stream stream : streams) {
            String text = textGetter.apply(stream);
            try {
                Values.appendText(builder, field.type().withNullable(true), text.isEmpty() ? null : text);
            } catch (AustralisException exception) {
                throw AustralisException.invalid(
                        "stream '" + stream.name() + "', column '" + field.name() + "': " + exception.getMessage());
            }
        }
        return builder.build();
    }

    private static long getNumber(Column column, int row) {
        return switch (column) {
            case Column.Ints ints -> ints.values()[row];
            case Column.Longs longs -> longs.values()[row];
            case Column.Doubles doubles -> Double.doubleToLongBits(doubles.values()[row]);
            case Column.Bytes _ -> throw new IllegalArgumentException("column holds bytes; expected numbers");
        };
    }
}
