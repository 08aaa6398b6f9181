package org.australis.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LabelSizeTest {
    /** Each label follows the previous one on a live session, as it does in the output of a fragment. */
    @Test
    void spansOfRepeatedlyLateSitesAtMostDoubleALabel() {
        List<String> sites =
                IntStream.range(10, 30).mapToObj(site -> "telescope-" + site).toList();
        MissingInput entry = new MissingInput(MissingInput.Cause.ABSENT, "events", "r1", sites, "", 0);
        Map<String, AbsentSpans> spans = new HashMap<>();
        List<MissingInput> previous = List.of();
        for (int second = 0; second < 200; second++) {
            spans.merge(
                    sites.get(second % sites.size()),
                    AbsentSpans.createOpenSpan(second * SECOND, 600 * SECOND).clipEnd((second + 3) * SECOND),
                    AbsentSpans::extendOver);
            List<MissingInput> label = List.of(entry.withSpans(Map.copyOf(spans)));
            WireWriter writer = new WireWriter();
            new FeedMessage.Data(Segment.create(0, 1, Batch.EMPTY, label), 0, false)
                    .compressLabel(previous)
                    .write(writer);
            FeedMessage received = FeedMessage.read(new WireReader(writer.toByteArray()));

            assertThat(countEncodedBytes(getLabel(received)))
                    .isLessThanOrEqualTo(2 * countEncodedBytes(List.of(entry)));
            previous = getLabel(received.expandLabel(previous));
            assertThat(previous).isEqualTo(label);
        }
    }

    /** The first label of a session and those of fetched segments are sent whole. */
    @Test
    @ExpectedToFail(value = "N443", withExceptions = AssertionError.class)
    void spansOfRepeatedlyLateSitesAtMostDoubleAWholeLabel() {
        List<String> sites =
                IntStream.range(10, 30).mapToObj(site -> "telescope-" + site).toList();
        Map<String, AbsentSpans> spans = new HashMap<>();
        for (int second = 0; second < 200; second++) {
            spans.merge(
                    sites.get(second % sites.size()),
                    AbsentSpans.createOpenSpan(second * SECOND, 600 * SECOND).clipEnd((second + 3) * SECOND),
                    AbsentSpans::extendOver);
        }
        MissingInput label = new MissingInput(MissingInput.Cause.ABSENT, "events", "r1", sites, "", 0);

        assertThat(countEncodedBytes(List.of(label.withSpans(spans))))
                .isLessThanOrEqualTo(2 * countEncodedBytes(List.of(label)));
    }

    @Test
    void spanThatIsClippedAtOrBeforeItsStartIsDecodedAsEmpty() {
        for (long end : List.of(5L, 4L)) {
            MissingInput entry = new MissingInput(MissingInput.Cause.ABSENT, "events", "r1", List.of("a"), "", 0);
            WireWriter writer = new WireWriter();
            MissingInputCodec.write(
                    writer,
                    List.of(entry.withSpan(AbsentSpans.createOpenSpan(5, 0).clipEnd(end))));

            assertThat(MissingInputCodec.read(new WireReader(writer.toByteArray())))
                    .containsExactly(entry.withSpan(new AbsentSpans(List.of())));
        }
    }

    private static List<MissingInput> getLabel(FeedMessage message) {
        return ((FeedMessage.Data) message).segment().missing();
    }

    private static long countEncodedBytes(List<MissingInput> label) {
        WireWriter writer = new WireWriter();
        MissingInputCodec.write(writer, label);
        return writer.size();
    }
}
