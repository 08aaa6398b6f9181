package org.australis.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.junit.jupiter.api.Test;

class KeyTableTest {
    @Test
    void idsAreDenseAndSurviveGrowth() {
        int keyCount = 20_000;
        ColumnBuilder names = new ColumnBuilder(PhysicalType.BYTES, 0);
        ColumnBuilder numbers = new ColumnBuilder(PhysicalType.DOUBLE, 0);
        for (int row = 0; row < 2 * keyCount; row++) {
            names.appendString("key " + row % keyCount / 2);
            numbers.appendDouble(row % 2);
        }
        KeyTable table = new KeyTable(List.of(PhysicalType.BYTES, PhysicalType.DOUBLE), 0);
        int[] ids = table.assignIds(new Column[] {names.build(), numbers.build()}, 2 * keyCount);
        assertThat(ids)
                .isEqualTo(IntStream.range(0, 2 * keyCount)
                        .map(row -> row % keyCount)
                        .toArray());
        assertThat(((Column.Bytes) table.buildColumn(0)).getString(keyCount - 1))
                .isEqualTo("key 9999");
    }

    @Test
    void zerosAndNansAreCanonicalAndDifferFromNull() {
        double[] values = {-0.0, 0.0, Double.longBitsToDouble(0xFFF8_0000_0000_0001L), Double.NaN, 0.0};
        Column column = new Column.Doubles(values, new boolean[] {false, false, false, false, true});
        KeyTable table = new KeyTable(List.of(PhysicalType.DOUBLE), 0);
        assertThat(table.assignIds(new Column[] {column}, values.length)).containsExactly(0, 0, 1, 1, 2);
        Column.Doubles keys = (Column.Doubles) table.buildColumn(0);
        assertThat(Arrays.stream(keys.values()).mapToLong(Double::doubleToRawLongBits))
                .containsExactly(0L, Double.doubleToRawLongBits(Double.NaN), 0L);
        assertThat(keys.nulls()).containsExactly(false, false, true);
    }
}
