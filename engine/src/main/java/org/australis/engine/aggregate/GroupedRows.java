package org.australis.engine.aggregate;

/** The input of an accumulator: for each {@code i} below {@code count}, row {@code rows[i]} belongs to {@code groups[i]}. The rows ascend. */
record GroupedRows(int[] rows, int[] groups, int count) {}
