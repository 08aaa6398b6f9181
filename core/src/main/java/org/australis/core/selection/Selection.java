package org.australis.core.selection;

import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The streams, columns and rows of a table that some scans need. It passes at least those rows; the scans still apply their
 * own filters. It is an immutable value, and any thread may use it.
 *
 * @param streams the sorted names of the only streams whose rows may be read, or null for all streams, also future ones
 * @param columns ascending indexes into the table's schema. The times of the rows are always selected.
 */
public record Selection(@Nullable List<String> streams, List<Integer> columns, RangeFilter filter) {
    private static final int FORMAT_VERSION = 1;

    /** Batches of up to this many rows share their placeholders. */
    private static final int SHARED_PLACEHOLDER_LENGTH = 1 << 15;

    private static final Map<PhysicalType, Column> SHARED_PLACEHOLDERS = new ConcurrentHashMap<>();

    public Selection {
        streams = streams == null ? null : streams.stream().distinct().sorted().toList();
        columns = columns.stream().distinct().sorted().toList();
    }

    /** Returns the selection of all streams, columns and rows. */
    public static Selection selectAll(Schema schema) {
        return new Selection(null, IntStream.range(0, schema.size()).boxed().toList(), RangeFilter.ALL_ROWS);
    }

    /**
     * Returns a selection that {@linkplain #contains contains} each of {@code selections}. It does not depend on their order.
     *
     * @param selections at least one, all with equal {@link #streams}
     */
    public static Selection uniteSelections(Collection<Selection> selections) {
        List<String> streams = selections.iterator().next().streams;
        if (!selections.stream().allMatch(selection -> Objects.equals(selection.streams, streams))) {
            throw new IllegalArgumentException("selections differ in their streams: " + selections);
        }
        return new Selection(
                streams,
                selections.stream()
                        .flatMap(selection -> selection.columns.stream())
                        .toList(),
                RangeFilter.uniteFilters(
                        selections.stream().map(Selection::filter).toList()));
    }

    public Selection withStreams(@Nullable Collection<String> names) {
        return new Selection(names == null ? null : List.copyOf(names), columns, filter);
    }

    public boolean includesStream(String name) {
        return streams == null || Collections.binarySearch(streams, name) >= 0;
    }

    /**
     * Returns true only if a scan that needs {@code other} may read the rows of this selection instead. The streams must be
     * equal, because no scan can tell from a row which stream it came from.
     */
    public boolean contains(Selection other) {
        return Objects.equals(streams, other.streams)
                && columns.containsAll(other.columns)
                && filter.contains(other.filter);
    }

    /** Returns the columns that {@link #selectRows} reads. */
    public BitSet findReadColumns() {
        BitSet readColumns = new BitSet();
        columns.forEach(readColumns::set);
        filter.listConstrainedColumns().forEach(readColumns::set);
        return readColumns;
    }

    /** Returns whether {@code schema} has all columns that this selection names. Check it before applying a received selection. */
    public boolean isValidFor(Schema schema) {
        return columns.stream().allMatch(column -> column < schema.size())
                && filter.listConstrainedColumns().stream().allMatch(column -> column < schema.size());
    }

    /**
     * Returns the rows that pass, in their order, with only the selected columns. The result may share arrays with the argument.
     *
     * @param batch whole rows of {@linkplain #includesStream included} streams
     */
    public Batch selectRows(Batch batch) {
        if (batch.isEmpty()) {
            return Batch.EMPTY;
        }
        Column[] selectedColumns = new Column[columns.size()];
        for (int index = 0; index < selectedColumns.length; index++) {
            selectedColumns[index] = batch.getColumn(columns.get(index));
        }
        Batch projection = new Batch(batch.rowCount(), batch.times(), selectedColumns);
        if (filter.equals(RangeFilter.ALL_ROWS)) {
            return projection;
        }
        int[] rows = new int[batch.rowCount()];
        int count = filter.findRows(batch, rows);
        return count == 0 ? Batch.EMPTY : count == rows.length ? projection : projection.gather(rows, count);
    }

    /**
     * Moves the columns of a result of {@link #selectRows} back to their indexes in the table's {@code schema}, as a scan expects
     * them. The other columns hold zero or no bytes.
     */
    public Batch restoreColumns(Batch selected, Schema schema) {
        if (selected.isEmpty() || columns.size() == schema.size()) {
            return selected;
        }
        int length = Math.max(selected.rowCount(), SHARED_PLACEHOLDER_LENGTH);
        Map<PhysicalType, Column> placeholders =
                length == SHARED_PLACEHOLDER_LENGTH ? SHARED_PLACEHOLDERS : new EnumMap<>(PhysicalType.class);
        Column[] result = new Column[schema.size()];
        int nextIndex = 0;
        for (int column = 0; column < result.length; column++) {
            result[column] = nextIndex < columns.size() && columns.get(nextIndex) == column
                    ? selected.getColumn(nextIndex++)
                    : placeholders.computeIfAbsent(
                            schema.getType(column).physicalType(), type -> createPlaceholder(type, length));
        }
        return new Batch(selected.rowCount(), selected.times(), result);
    }

    private static Column createPlaceholder(PhysicalType type, int rowCount) {
        return switch (type) {
            case INT -> new Column.Ints(new int[rowCount], null);
            case LONG -> new Column.Longs(new long[rowCount], null);
            case DOUBLE -> new Column.Doubles(new double[rowCount], null);
            case BYTES -> new Column.Bytes(new int[rowCount + 1], new byte[0], null);
        };
    }

    public void write(WireWriter writer) {
        writer.writeVarLong(FORMAT_VERSION);
        writer.writeBoolean(streams != null);
        if (streams != null) {
            writer.writeList(streams, WireWriter::writeString);
        }
        writer.writeList(columns, (_, column) -> writer.writeVarLong(column));
        filter.write(writer);
    }

    /** Reads the form of {@link #write}, or throws CORRUPT. */
    public static Selection read(WireReader reader) {
        long version = reader.readVarLong();
        if (version != FORMAT_VERSION) {
            throw reader.createError("unknown selection format version " + version);
        }
        int maxColumn = BatchCodec.MAX_COLUMN_COUNT - 1;
        return new Selection(
                reader.readBoolean() ? reader.readList(WireReader::readString) : null,
                reader.readList(_ -> reader.readCount(maxColumn)),
                RangeFilter.read(reader, maxColumn));
    }
}
