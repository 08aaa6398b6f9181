package org.australis.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.PhysicalType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumericExtremumAccumulatorTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutoffKeepsNanAndBothZeros(boolean isMaximum) {
        Accumulator accumulator = new NumericExtremumAccumulator(PhysicalType.DOUBLE, isMaximum, 0.0);
        accumulator.resize(5);
        int[] rows = {0, 1, 2, 3, 4};
        Column input = new Column.Doubles(
                new double[] {Double.NaN, -0.0, 0.0, isMaximum ? -1 : 1, 0},
                new boolean[] {false, false, false, false, true});

        accumulator.addValues(new GroupedRows(rows, rows, 5), new Batch(5, new long[5], new Column[] {input}), 0);

        Column.Doubles result = (Column.Doubles) accumulator.exportStates(5).getFirst();
        assertThat(result.values()).isEqualTo(new double[] {Double.NaN, -0.0, 0.0, 0, 0});
        assertThat(result.nulls()).containsExactly(false, false, false, true, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void limitsOfLongDifferFromNull(boolean isMaximum) {
        Accumulator accumulator = new NumericExtremumAccumulator(PhysicalType.LONG, isMaximum, null);
        accumulator.resize(3);
        Column input =
                new Column.Longs(new long[] {Long.MIN_VALUE, Long.MAX_VALUE, 0}, new boolean[] {false, false, true});
        accumulator.addValues(
                new GroupedRows(new int[] {0, 1, 2}, new int[] {0, 1, 2}, 3),
                new Batch(3, new long[3], new Column[] {input}),
                0);
        Column.Longs result = (Column.Longs) accumulator.exportStates(3).getFirst();
        assertThat(result.values()).containsExactly(Long.MIN_VALUE, Long.MAX_VALUE, 0);
        assertThat(result.nulls()).containsExactly(false, false, true);
    }
}
