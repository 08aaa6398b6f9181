package org.australis.lab.skywatch.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.traffic.TrafficSchemas;
import org.junit.jupiter.api.Test;

class StreamCutterTest {
    private static final int SITE = 2;
    private static final int BEAM_COUNT = SkyWatchTraffic.BEAMS_PER_SITE;
    private static final int TICK_COUNT = 21;

    @Test
    void segmentsOfEachStreamAreContiguousAndHaveTheRowsOfTheTicks() {
        SkyWatchTraffic traffic = new SkyWatchTraffic(1, 20_000, 5, SkyWatchTraffic.DEFAULT_START_TIME);
        StreamCutter cutter = new StreamCutter(1, SITE, BEAM_COUNT, traffic.getTickStart(0));
        List<StreamCutter.Segment> segments = new ArrayList<>();
        long expectedDigest = 0;
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            Batch rows = traffic.generateDetections(SITE, tick);
            expectedDigest += RowHash.computeDigest(rows);
            segments.addAll(cutter.cutSegments(rows, traffic.getTickStart(tick + 1)));
        }
        assertThat(segments.stream().map(StreamCutter.Segment::to).distinct().count())
                .isGreaterThan(9L * BEAM_COUNT);
        segments.addAll(cutter.cutLastSegments(traffic.getTickStart(TICK_COUNT)));

        long[] boundaries = new long[BEAM_COUNT];
        Arrays.fill(boundaries, traffic.getTickStart(0));
        long digest = 0;
        for (StreamCutter.Segment segment : segments) {
            Batch rows = segment.rows();
            assertThat(segment.from()).isEqualTo(boundaries[segment.beam()]);
            assertThat(segment.to() - segment.from()).isBetween(1L, StreamCutter.PERIOD);
            for (int row = 0; row < rows.rowCount(); row++) {
                assertThat(rows.times()[row]).isBetween(segment.from(), segment.to() - 1);
                assertThat(rows.getInts(TrafficSchemas.DETECTIONS.indexOf("stream_id"))[row])
                        .isEqualTo(SITE * BEAM_COUNT + segment.beam());
            }
            boundaries[segment.beam()] = segment.to();
            digest += RowHash.computeDigest(rows);
        }
        assertThat(boundaries).containsOnly(traffic.getTickStart(TICK_COUNT));
        assertThat(digest).isEqualTo(expectedDigest);
    }
}
