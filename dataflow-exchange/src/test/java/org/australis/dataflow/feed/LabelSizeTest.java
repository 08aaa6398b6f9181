package org.australis.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LabelSizeTest {
    /** A label is sent whole at each change, so its size multiplies the traffic of sites that are often late. */
    @Test
    @ExpectedToFail(value = "N443", withExceptions = AssertionError.class)
    void spansOfRepeatedlyLateSitesAtMostDoubleALabel() {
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

        assertThat(countEncodedBytes(label.withSpans(spans))).isLessThanOrEqualTo(2 * countEncodedBytes(label));
    }

    private static long countEncodedBytes(MissingInput label) {
        WireWriter writer = new WireWriter();
        MissingInputCodec.write(writer, List.of(label));
        return writer.size();
    }
}
