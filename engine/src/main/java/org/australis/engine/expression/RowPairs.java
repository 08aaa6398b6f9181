package org.australis.engine.expression;

/** A selection vector for each input of a condition. A condition on one input uses only {@code leftRows}. */
public record RowPairs(int[] leftRows, int[] rightRows) {
    public static RowPairs allocate(int capacity) {
        return new RowPairs(new int[capacity], new int[capacity]);
    }
}
