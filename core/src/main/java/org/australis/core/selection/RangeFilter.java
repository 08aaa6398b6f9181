package org.australis.core.selection;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * The rows that pass at least one of some conjunctions. An operation whose exact result would have more than
 * {@link #MAX_CONJUNCTION_COUNT} conjunctions returns a filter that contains that result.
 */
public record RangeFilter(List<Conjunction> conjunctions) {
    public static final RangeFilter ALL_ROWS = new RangeFilter(List.of(new Conjunction(List.of())));
    public static final RangeFilter NO_ROWS = new RangeFilter(List.of());

    /** Bounds the passes over a batch. */
    public static final int MAX_CONJUNCTION_COUNT = 16;

    /** Bounds the input of the search for exact unions, which takes quadratic time. */
    private static final int MAX_COMPARED_COUNT = MAX_CONJUNCTION_COUNT * MAX_CONJUNCTION_COUNT;

    public RangeFilter {
        conjunctions = List.copyOf(conjunctions);
    }

    public static RangeFilter fromRange(ColumnRange range) {
        return new RangeFilter(List.of(new Conjunction(List.of(range))));
    }

    /** Returns a filter that {@linkplain #contains contains} each of {@code filters}. It does not depend on their order. */
    public static RangeFilter uniteFilters(Collection<RangeFilter> filters) {
        return normalizeConjunctions(filters.stream().flatMap(filter -> filter.conjunctions.stream()));
    }

    /** Returns a filter for the rows that pass both. Disjoint ranges leave no conjunction, so not even NULL passes them. */
    public RangeFilter intersect(RangeFilter other) {
        return normalizeConjunctions(conjunctions.stream()
                .flatMap(own -> other.conjunctions.stream().map(own::intersect))
                .filter(Objects::nonNull));
    }

    /** Returns true only if every row that passes {@code other} passes this filter. */
    public boolean contains(RangeFilter other) {
        return other.conjunctions.stream()
                .allMatch(inner -> conjunctions.stream().anyMatch(outer -> outer.contains(inner)));
    }

    /** Returns the columns that have a range in any conjunction, in ascending order. */
    public List<Integer> listConstrainedColumns() {
        return conjunctions.stream()
                .flatMap(conjunction -> conjunction.ranges().stream())
                .map(ColumnRange::column)
                .distinct()
                .sorted()
                .toList();
    }

    /** Writes the indexes of the rows that pass to {@code rows}, in ascending order, and returns their count. */
    int findRows(Batch batch, int[] rows) {
        if (conjunctions.size() == 1) {
            for (int row = 0; row < batch.rowCount(); row++) {
                rows[row] = row;
            }
            return filterRows(conjunctions.getFirst(), batch, rows, batch.rowCount());
        }
        byte[] passFlags = new byte[batch.rowCount()];
        for (Conjunction conjunction : conjunctions) {
            int count = filterRows(conjunction, batch, rows, collectRows(passFlags, 0, rows));
            for (int index = 0; index < count; index++) {
                passFlags[rows[index]] = 1;
            }
        }
        return collectRows(passFlags, 1, rows);
    }

    private static int collectRows(byte[] flags, int expectedFlag, int[] rows) {
        int count = 0;
        for (int row = 0; row < flags.length; row++) {
            rows[count] = row;
            count += flags[row] ^ expectedFlag ^ 1;
        }
        return count;
    }

    private static int filterRows(Conjunction conjunction, Batch batch, int[] rows, int candidateCount) {
        int count = candidateCount;
        for (ColumnRange range : conjunction.ranges()) {
            count = range.filterRows(batch.getColumn(range.column()), rows, count);
        }
        return count;
    }

    private static RangeFilter normalizeConjunctions(Stream<Conjunction> conjunctions) {
        List<Conjunction> result = new ArrayList<>();
        for (Conjunction conjunction :
                limitCount(conjunctions.distinct().sorted(Conjunction.ORDER).toList(), MAX_COMPARED_COUNT)) {
            Conjunction united = conjunction;
            for (int index = result.size() - 1; index >= 0; index--) {
                if (result.get(index).hasExactUnionWith(united)) {
                    united = result.remove(index).enclose(united);
                    index = result.size();
                }
            }
            result.add(united);
        }
        result.sort(Conjunction.ORDER);
        return new RangeFilter(limitCount(result, MAX_CONJUNCTION_COUNT));
    }

    /** Replaces runs of neighbors by their enclosing conjunctions, so that at most {@code maxCount} remain. */
    private static List<Conjunction> limitCount(List<Conjunction> sorted, int maxCount) {
        List<Conjunction> result = new ArrayList<>();
        for (int index = 0; index < sorted.size(); index++) {
            boolean startsRun = (long) index * maxCount >= (long) result.size() * sorted.size();
            result.add(startsRun ? sorted.get(index) : result.removeLast().enclose(sorted.get(index)));
        }
        return result;
    }

    void write(WireWriter writer) {
        writer.writeList(
                conjunctions,
                (_, conjunction) -> writer.writeList(conjunction.ranges(), (_, range) -> range.write(writer)));
    }

    static RangeFilter read(WireReader reader, int maxColumn) {
        List<Conjunction> conjunctions = new ArrayList<>();
        for (int count = reader.readCount(MAX_CONJUNCTION_COUNT); count > 0; count--) {
            List<ColumnRange> ranges = reader.readList(_ -> ColumnRange.read(reader, maxColumn));
            if (ranges.stream().map(ColumnRange::column).distinct().count() < ranges.size()) {
                throw reader.createError("a conjunction has two ranges of one column");
            }
            conjunctions.add(new Conjunction(ranges));
        }
        return new RangeFilter(conjunctions);
    }
}
