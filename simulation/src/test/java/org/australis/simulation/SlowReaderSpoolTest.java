package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.AustralisException;
import org.australis.core.io.Capacities;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;

class SlowReaderSpoolTest {
    private static final int SECOND_COUNT = 300;
    private static final int ROWS_PER_SECOND = 10;

    private QuerySubscription subscription;
    private long rowCount;
    private FeedState state = FeedState.STABLE;

    /** The state at each stable event. */
    private final List<FeedState> eventStates = new ArrayList<>();

    /** The spool is freed in files of 8 MiB. */
    @Test
    void slowReaderDoesNotCopyTheUnreadRecordToItsDisk() {
        assertThat(readRecordSlowly()).isLessThan(12 << 20);
    }

    @Test
    void slowReaderIsNotStableWhileItIsFarBehind() {
        readRecordSlowly();

        // The first max_delay has 30 events.
        assertThat(eventStates.subList(40, eventStates.size()))
                .contains(FeedState.CORRECTING)
                .doesNotContain(FeedState.STABLE);
    }

    @Test
    void newReaderOfAnOldRecordIsNotStableAfterASecond() {
        readRecordSlowly();

        assertThat(eventStates.subList(10, 20)).doesNotContain(FeedState.STABLE);
    }

    /** Reads one block of a record of 30 MB per 100 ms, and returns the peak size of the reader's files. */
    private long readRecordSlowly() {
        Capacities capacities = new Capacities(16_384, 256 << 10, 64 << 10, 32 << 20, 4 << 20, 256 << 20);
        ScriptedCluster script = new ScriptedCluster(1, new Topology(3, 2, 1), capacities, "");
        script.createStream(ScriptedCluster.READINGS, 1);
        RecordReader fastReader = script.createQuery(
                "q", "regions = 'r1,r2'", "SELECT LPAD(CAST(amount AS VARCHAR), 10000, 'x') AS padded FROM readings");
        SplittableRandom random = new SplittableRandom(1);
        for (long second = 0; second < SECOND_COUNT; second++) {
            long time = second;
            script.commitSegment(
                    1,
                    second,
                    second + 1,
                    LongStream.range(0, ROWS_PER_SECOND)
                            .mapToObj(_ -> new ScriptedCluster.Reading(time, random.nextDouble()))
                            .toArray(ScriptedCluster.Reading[]::new));
        }
        script.waitUntilStable(fastReader, SECOND_COUNT);
        script.world.runFor(5 * SECOND);

        subscription = new QuerySubscription(
                script.cluster.startClient(script.world.addProcess("slow-reader", "r1")),
                "q",
                BEGINNING,
                new QueryListener() {
                    @Override
                    public void onEvent(QueryEvent event) {
                        if (event instanceof QueryEvent.Stable stable) {
                            rowCount += stable.rows().rowCount();
                            eventStates.add(state);
                            subscription.pause();
                        } else if (event instanceof QueryEvent.Status status) {
                            state = status.state();
                        }
                    }

                    @Override
                    public void onFailure(AustralisException failure) {
                        throw failure;
                    }
                });
        SimulatedDisk disk = script.world.getProcess("slow-reader").getDisk();
        long peakBytes = 0;
        for (int step = 0; step < 3 * SECOND_COUNT && rowCount < (long) SECOND_COUNT * ROWS_PER_SECOND; step++) {
            script.world.runFor(100 * MILLISECOND);
            peakBytes = Math.max(peakBytes, disk.getUsedBytes());
            subscription.resume();
        }

        assertThat(rowCount).isEqualTo((long) SECOND_COUNT * ROWS_PER_SECOND);
        return peakBytes;
    }
}
