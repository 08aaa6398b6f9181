package org.australis.lab.history;

import java.util.List;

/** A row of a query. Timestamps are nanoseconds. The natural order is the promised order of stable output. */
record ResultRow(long time, List<Long> values) implements Comparable<ResultRow> {
    long getValue(int columnIndex) {
        return values.get(columnIndex);
    }

    @Override
    public int compareTo(ResultRow other) {
        int order = Long.compare(time, other.time);
        for (int index = 0; order == 0 && index < Math.min(values.size(), other.values.size()); index++) {
            order = Long.compare(getValue(index), other.getValue(index));
        }
        return order != 0 ? order : Integer.compare(values.size(), other.values.size());
    }

    @Override
    public String toString() {
        return values + " at " + Workload.formatTime(time);
    }
}
