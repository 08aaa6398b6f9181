package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

/** A silent stream blocks the stable lanes until the rows of the other one have left the buffers. */
class SharedCorrectionTest {
    private static final int END_SECOND = 600;
    private static final int ROWS_PER_SECOND = 1000;

    @Test
    void twelveQueriesFetchTheirBacklogAboutAsOftenAsOne() {
        long singleQueryBytes = measureWanBytes(1);

        assertThat(singleQueryBytes).isGreaterThan((long) Double.BYTES * END_SECOND * ROWS_PER_SECOND / 2);
        assertThat(measureWanBytes(12)).isLessThan(2 * singleQueryBytes);
    }

    private static long measureWanBytes(int queryCount) {
        ScriptedCluster script = new ScriptedCluster(1, new Topology(3, 1, 1));
        script.createStream(ScriptedCluster.READINGS, 1);
        script.createStream(ScriptedCluster.READINGS, 2);
        List<RecordReader> readers = IntStream.range(0, queryCount)
                .mapToObj(index -> script.createQuery(
                        "q" + index,
                        "regions = 'r2,r3'",
                        "SELECT SUM(amount) + " + index + " AS total" + ScriptedCluster.TUMBLING_WINDOWS))
                .toList();
        script.commitSegment(1, 0, 10, new Reading(0, 1));
        script.commitSegment(2, 0, 10);
        SplittableRandom random = new SplittableRandom(1);
        for (int second = 10; second < END_SECOND; second += 10) {
            int from = second;
            script.commitSegment(
                    1,
                    from,
                    from + 10L,
                    IntStream.range(0, 10 * ROWS_PER_SECOND)
                            .mapToObj(row -> new Reading(from + row / ROWS_PER_SECOND, random.nextDouble()))
                            .toArray(Reading[]::new));
        }
        script.world.runFor(40 * SECOND);
        long initialBytes = script.world.getNetwork().getWanByteCount();

        script.commitSegment(2, 10, END_SECOND);
        readers.forEach(reader -> script.waitUntilStable(reader, END_SECOND));
        return script.world.getNetwork().getWanByteCount() - initialBytes;
    }
}
