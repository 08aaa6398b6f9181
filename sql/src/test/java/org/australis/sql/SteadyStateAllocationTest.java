package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operators may allocate per batch, per group and per row that they retain or emit, but not per input row. */
class SteadyStateAllocationTest {
    private static final int KEY_COUNT = 2000;
    private static final int BATCHES_PER_WINDOW = 100;
    private static final int WINDOW_COUNT = 4;

    private static final String TUMBLE = " FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND)) ";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k FROM t WHERE x > 2 OR MOD(id, 7) = 8",
                "SELECT k, COUNT(*), MAX(x), AVG(x)" + TUMBLE + "WHERE x < 0.9 GROUP BY window_start, window_end, k",
                "SELECT id, SUM(k), COUNT(DISTINCT k)" + TUMBLE + "GROUP BY window_start, window_end, id",
                "SELECT name, k, MIN(id)" + TUMBLE + "WHERE x > 0.1 GROUP BY window_start, window_end, name, k",
                "SELECT FLOOR(x * 10), SUM(x * x)" + TUMBLE
                        + "WHERE x > 0.1 GROUP BY window_start, window_end, FLOOR(x * 10)",
                "SELECT k, AVG(x) FROM TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND)) GROUP BY window_start, window_end, k",
                "SELECT k, x" + TUMBLE
                        + "WHERE k > 100 QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY x) <= 3"
            })
    void moreRowsInTheSameBatchesAndGroupsAllocateNothing(String select) {

        // In this order, an object per batch that the JIT compiler removes cannot pass for an allocation per row.
        long smallInputBytes = measureLastWindow(select, 1500);
        long largeInputBytes = measureLastWindow(select, 4000);

        assertThat((double) (largeInputBytes - smallInputBytes) / (2500 * BATCHES_PER_WINDOW))
                .as("bytes per added row")
                .isLessThan(0.5);
    }

    private static long measureLastWindow(String select, int rowCount) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        LocalQuery query = LargeBatchTest.createQuery(select);
        long step = Timestamps.SECOND / BATCHES_PER_WINDOW;
        Batch batch = createBatch(rowCount);
        long startBytes = 0;
        for (int index = 0; index < WINDOW_COUNT * BATCHES_PER_WINDOW; index++) {
            if (index % BATCHES_PER_WINDOW == 0) {
                startBytes = threads.getCurrentThreadAllocatedBytes();
            }
            Arrays.fill(batch.times(), index * step);
            query.accept("t", batch);
            query.advanceUnordered((index + 1) * step);
        }
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    /** Repeats the same {@link #KEY_COUNT} / 2 rows, so that every size has the same groups. */
    private static Batch createBatch(int rowCount) {
        BatchBuilder builder = LargeBatchTest.createBuilder(rowCount);
        for (int row = 0; row < rowCount; row++) {
            int key = 2 * row % KEY_COUNT;
            builder.getColumn(0).appendLong(0);
            builder.getColumn(1).appendInt(key);
            builder.getColumn(2).appendLong(key * 1_000_003L);
            builder.getColumn(3).appendDouble((double) key / KEY_COUNT);
            builder.getColumn(4).appendString("name " + key);
            builder.endRow(0);
        }
        return builder.buildWithTimeColumn(0);
    }
}
