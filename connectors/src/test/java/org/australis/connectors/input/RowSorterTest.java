package org.australis.connectors.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSorterTest {
    private static final int ROW_BYTES = 16;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void releasesPartitionTheRowsIntoBoundedSpans(long seed) {
        Random random = new Random(seed);
        RowSorter sorter = new RowSorter(Long.MAX_VALUE);
        List<Long> addedTimes = new ArrayList<>();
        List<Long> releasedTimes = new ArrayList<>();
        long boundary = 0;
        for (int step = 0; boundary != Timestamps.END; step++) {
            if (step < 200) {
                long[] times = random.longs(random.nextInt(100), boundary, boundary + 500)
                        .toArray();
                Arrays.stream(times).forEach(addedTimes::add);
                sorter.addRows(createBatch(times));
            }
            long limit = step < 200 ? boundary + 1 + random.nextInt(100) : Timestamps.END;
            RowSorter.Release release = sorter.releaseRows(limit, 30 * ROW_BYTES);
            long[] times = Arrays.copyOf(release.rows().times(), release.rows().rowCount());
            assertThat(release.to())
                    .isGreaterThan(boundary)
                    .isLessThanOrEqualTo(limit)
                    .isLessThanOrEqualTo(sorter.getNextTime());
            assertThat(release.rows().slice(boundary, release.to()).rowCount()).isEqualTo(times.length);
            assertThat(Arrays.stream(times).filter(time -> time < release.to() - 1))
                    .hasSizeLessThan(30);
            Arrays.stream(times).forEach(releasedTimes::add);
            boundary = release.to();
        }
        assertThat(releasedTimes.stream().sorted().toList())
                .isEqualTo(addedTimes.stream().sorted().toList());
        assertThat(sorter.getHeldBytes()).isZero();
    }

    @Test
    void inputAboveTheLimitIsRefused() {
        RowSorter sorter = new RowSorter(10 * ROW_BYTES);
        sorter.addRows(createBatch(new long[10]));
        assertThatThrownBy(() -> sorter.addRows(createBatch(new long[1])))
                .hasMessageContaining("sorting the input takes more than");
    }

    private static Batch createBatch(long[] times) {
        return new Batch(times.length, times, new Column[] {new Column.Longs(times, null)});
    }
}
