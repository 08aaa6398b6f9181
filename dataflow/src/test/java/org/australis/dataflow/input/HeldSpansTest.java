package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.australis.core.time.SpanSet;
import org.australis.core.time.TimeGrid;
import org.australis.dataflow.input.wire.StreamGroup;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.junit.jupiter.api.Test;

class HeldSpansTest {
    private static final int STREAM_COUNT = 4;
    private static final int END_TIME = 20;

    private final Random random = new Random(1);

    @Test
    void gapsEqualThoseOfASearchOfEachInstant() {
        for (int round = 0; round < 5000; round++) {
            List<List<StreamGroup>> members = new ArrayList<>();
            for (int count = random.nextInt(4); count > 0; count--) {
                members.add(drawGroups());
            }
            StreamSet streams =
                    StreamSet.fromIndexes(random.ints(3, 0, STREAM_COUNT).toArray());
            long from = random.nextInt(END_TIME);
            long limit = from + 1 + random.nextInt(END_TIME);
            StreamSet expectedStreams = findAbsentStreams(members, streams, from);
            long expectedEnd = from;
            while (expectedEnd < limit
                    && findAbsentStreams(members, streams, expectedEnd).equals(expectedStreams)) {
                expectedEnd++;
            }

            assertThat(new HeldSpans(members, TimeGrid.FINEST).findGap(new StreamSpan(streams, from, limit)))
                    .isEqualTo(new Gap(expectedStreams, expectedEnd));
        }
    }

    private List<StreamGroup> drawGroups() {
        List<StreamGroup> groups = new ArrayList<>();
        for (int start = 0, end; start < STREAM_COUNT; start = end) {
            end = random.nextInt(start, STREAM_COUNT) + 1;
            long frontier = random.nextInt(END_TIME);
            SpanSet spans = new SpanSet();
            for (int count = random.nextInt(3); count > 0; count--) {
                long from = frontier + random.nextInt(8);
                spans.add(from, from + 1 + random.nextInt(5));
            }
            groups.add(new StreamGroup(
                    StreamSet.fromRange(start, end), frontier, 0, StreamGroup.Activity.RESPONSIVE, spans.toList()));
        }
        return groups;
    }

    private static StreamSet findAbsentStreams(List<List<StreamGroup>> members, StreamSet streams, long time) {
        StreamSet absentStreams = streams.createCopy();
        members.stream()
                .flatMap(List::stream)
                .filter(group -> group.holdsTime(time))
                .forEach(group -> absentStreams.andNot(group.streams()));
        return absentStreams;
    }
}
