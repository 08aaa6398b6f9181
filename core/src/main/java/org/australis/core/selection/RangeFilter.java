package org.australis.core.selection;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The rows that pass at least one of some conjunctions. An operation whose exact result would have more than
 * {@link #MAX_CONJUNCTION_COUNT} conjunctions returns a filter that contains that result.
 */
public final class RangeFilter {
    public static final RangeFilter ALL_ROWS = new RangeFilter(List.of(new Conjunction(List.of())));
    public static final RangeFilter NO_ROWS = new RangeFilter(List.of());

    /** Bounds the passes over a batch. */
    public static final int MAX_CONJUNCTION_COUNT = 16;

    /** Bounds the input of the search for exact unions, which takes quadratic time. */
    private static final int MAX_COMPARED_COUNT = MAX_CONJUNCTION_COUNT * MAX_CONJUNCTION_COUNT;

    /** The rows of a batch by which the most selective range is chosen. */
    private static final int SAMPLE_ROW_COUNT = 32;

    private final List<Conjunction> conjunctions;

    /** The ranges that every passing row is in. */
    private final List<ColumnRange> enclosingRanges;

    private final int hashCode;

    public RangeFilter(List<Conjunction> conjunctions) {
        this.conjunctions = List.copyOf(conjunctions);
        enclosingRanges = conjunctions.stream()
                .reduce(Conjunction::enclose)
                .map(Conjunction::ranges)
                .orElse(List.of());
        hashCode = conjunctions.hashCode();
    }

    public List<Conjunction> getConjunctions() {
        return conjunctions;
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

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RangeFilter filter
                && hashCode == filter.hashCode
                && conjunctions.equals(filter.conjunctions);
    }

    @Override
    public int hashCode() {
        return hashCode;
    }

    @Override
    public String toString() {
        return conjunctions.toString();
    }

    /** Writes the indexes of the rows that pass to {@code rows}, in ascending order, and returns their count. It reads only constrained columns. */
    public int findRows(Batch batch, int[] rows) {
        ColumnRange firstRange = findMostSelectiveRange(batch, rows);
        int count = listFirstRows(rows, batch.rowCount());
        if (firstRange != null) {
            count = firstRange.filterRows(batch.getColumn(firstRange.column()), rows, count);
        }
        if (conjunctions.size() == 1) {
            return filterRows(conjunctions.getFirst(), firstRange, batch, rows, count);
        }
        byte[] passFlags = new byte[batch.rowCount()];
        int[] undecidedRows = new int[count];
        for (Conjunction conjunction : conjunctions) {
            int passCount = filterRows(
                    conjunction,
                    firstRange,
                    batch,
                    undecidedRows,
                    collectRows(rows, count, passFlags, 0, undecidedRows));
            for (int index = 0; index < passCount; index++) {
                passFlags[undecidedRows[index]] = 1;
            }
        }
        return collectRows(rows, count, passFlags, 1, rows);
    }

    private @Nullable ColumnRange findMostSelectiveRange(Batch batch, int[] scratchRows) {
        ColumnRange result = null;
        int minCount = Integer.MAX_VALUE;
        for (ColumnRange range : enclosingRanges) {
            int count = range.filterRows(
                    batch.getColumn(range.column()),
                    scratchRows,
                    listFirstRows(scratchRows, Math.min(SAMPLE_ROW_COUNT, batch.rowCount())));
            if (count < minCount) {
                minCount = count;
                result = range;
            }
        }
        return result;
    }

    private static int listFirstRows(int[] rows, int count) {
        for (int row = 0; row < count; row++) {
            rows[row] = row;
        }
        return count;
    }

    private static int collectRows(int[] candidates, int candidateCount, byte[] flags, int expectedFlag, int[] rows) {
        int count = 0;
        for (int index = 0; index < candidateCount; index++) {
            int row = candidates[index];
            rows[count] = row;
            count += flags[row] ^ expectedFlag ^ 1;
        }
        return count;
    }

    /** The rows have passed {@code appliedRange}. */
    private static int filterRows(
            Conjunction conjunction, @Nullable ColumnRange appliedRange, Batch batch, int[] rows, int candidateCount) {
        int count = candidateCount;
        for (ColumnRange range : conjunction.ranges()) {
            if (!range.equals(appliedRange)) {
                count = range.filterRows(batch.getColumn(range.column()), rows, count);
            }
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
