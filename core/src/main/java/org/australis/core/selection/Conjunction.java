package org.australis.core.selection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that pass all of some ranges.
 *
 * @param ranges sorted by column, with at most one per column. Without ranges, every row passes.
 */
public record Conjunction(List<ColumnRange> ranges) {
    static final Comparator<Conjunction> ORDER = (left, right) -> Arrays.compare(
            left.ranges.toArray(ColumnRange[]::new), right.ranges.toArray(ColumnRange[]::new), ColumnRange.ORDER);

    public Conjunction {
        ranges = ranges.stream().sorted(ColumnRange.ORDER).toList();
    }

    boolean contains(Conjunction other) {
        for (ColumnRange range : ranges) {
            ColumnRange otherRange = other.findRange(range.column());
            if (otherRange == null || !range.contains(otherRange)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the conjunction of both, or null if the ranges of some column are disjoint. */
    @Nullable
    Conjunction intersect(Conjunction other) {
        List<ColumnRange> result = new ArrayList<>(other.ranges);
        for (ColumnRange range : ranges) {
            ColumnRange otherRange = other.findRange(range.column());
            ColumnRange common = otherRange == null ? range : range.intersect(otherRange);
            if (common == null) {
                return null;
            }
            result.remove(otherRange);
            result.add(common);
        }
        return new Conjunction(result);
    }

    /** Returns the smallest conjunction that contains both. */
    Conjunction enclose(Conjunction other) {
        List<ColumnRange> result = new ArrayList<>();
        for (ColumnRange range : ranges) {
            ColumnRange otherRange = other.findRange(range.column());
            ColumnRange enclosing = otherRange == null ? null : range.enclose(otherRange);
            if (enclosing != null) {
                result.add(enclosing);
            }
        }
        return new Conjunction(result);
    }

    /** Returns whether {@link #enclose} adds no row: one contains the other, or they differ in one connected pair of ranges. */
    boolean hasExactUnionWith(Conjunction other) {
        if (contains(other) || other.contains(this)) {
            return true;
        }
        int differenceCount = 0;
        for (ColumnRange range : ranges) {
            ColumnRange otherRange = other.findRange(range.column());
            if (!range.equals(otherRange)
                    && (otherRange == null || ++differenceCount > 1 || !range.isConnectedTo(otherRange))) {
                return false;
            }
        }
        return ranges.size() == other.ranges.size();
    }

    private @Nullable ColumnRange findRange(int column) {
        for (ColumnRange range : ranges) {
            if (range.column() == column) {
                return range;
            }
        }
        return null;
    }
}
