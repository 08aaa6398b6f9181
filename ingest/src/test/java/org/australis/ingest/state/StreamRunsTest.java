package org.australis.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.australis.ingest.log.StreamSet;
import org.junit.jupiter.api.Test;

class StreamRunsTest {
    private static final int STREAM_COUNT = 70;

    @Test
    void equalsOneValuePerStream() {
        for (int seed = 0; seed < 100; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            StreamRuns<StreamContent> runs = createRuns();
            List<Coverage> expected = new ArrayList<>();
            for (int index = 0; index < STREAM_COUNT; index++) {
                expected.add(new Coverage(0));
            }
            for (int step = 0; step < 40; step++) {
                StreamSet streams = drawStreams(random);
                long from = random.nextInt(6);
                long to = from + 1 + random.nextInt(3);
                assertThat(runs.collectSpans(streams, content -> content.coverage.listSpans()))
                        .isEqualTo(StreamSpan.collect(
                                streams, index -> expected.get(index).listSpans()));
                assertThat(runs.selectStreams(streams, content -> content.coverage.contains(from, to)).stream()
                                .toArray())
                        .isEqualTo(streams.stream()
                                .filter(index -> expected.get(index).contains(from, to))
                                .toArray());
                runs.updateValues(streams, content -> content.coverage.add(from, to));
                streams.stream().forEach(index -> expected.get(index).add(from, to));
            }
        }
    }

    @Test
    void mergesStreamsThatAdvanceTogetherAgain() {
        StreamRuns<StreamContent> runs = createRuns();
        StreamSet streams = new StreamSet();
        streams.set(20);
        runs.updateValues(streams, content -> content.coverage.add(0, 1));
        streams.set(10, 60);
        runs.updateValues(streams, content -> content.coverage.add(0, 2));

        assertThat(List.of(runs.getRunEnd(0), runs.getRunEnd(10), runs.getRunEnd(60)))
                .containsExactly(10, 60, STREAM_COUNT);
    }

    private static StreamRuns<StreamContent> createRuns() {
        StreamRuns<StreamContent> runs = new StreamRuns<>();
        for (int index = 0; index < STREAM_COUNT; index++) {
            runs.addStream(new StreamContent(new Coverage(0)));
        }
        return runs;
    }

    private static StreamSet drawStreams(SplittableRandom random) {
        StreamSet streams = new StreamSet();
        for (int count = 0; count < 2; count++) {
            int start = random.nextInt(STREAM_COUNT);
            streams.set(start, random.nextInt(start, STREAM_COUNT) + 1);
        }
        return streams;
    }
}
