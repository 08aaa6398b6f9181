package org.australis.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.feed.MissingInput;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LabelSizeTest {
    private static final List<MissingInput> MISSING = List.of(new MissingInput(
            MissingInput.Cause.ABSENT,
            "events",
            "r1",
            IntStream.range(10, 30).mapToObj(site -> "telescope-" + site).toList(),
            "",
            0));

    /** Each label follows the previous one, as on a live session and in the answer to a fetch. */
    @Test
    void spansOfRepeatedlyLateSitesAtMostDoubleALabel() {
        LabelCodec sender = new LabelCodec();
        LabelCodec receiver = new LabelCodec();
        List<AbsentSpan> spans = new ArrayList<>();
        for (int second = 0; second < 200; second++) {
            spans.addFirst(createLateSpan(second));
            Label label = new Label(MISSING, List.copyOf(spans), 1);

            byte[] bytes = encodeLabel(sender, label);

            assertThat(bytes.length).isLessThanOrEqualTo(2 * encodeLabel(new LabelCodec(), Label.of(MISSING)).length);
            assertThat(receiver.read(new WireReader(bytes))).isEqualTo(label);
        }
    }

    /** The first label of a session or a fetch is sent whole. */
    @Test
    @ExpectedToFail(value = "N443", withExceptions = AssertionError.class)
    void spansOfRepeatedlyLateSitesAtMostDoubleAWholeLabel() {
        Label label = new Label(
                MISSING,
                IntStream.range(0, 200).mapToObj(LabelSizeTest::createLateSpan).toList(),
                1);

        assertThat(encodeLabel(new LabelCodec(), label).length)
                .isLessThanOrEqualTo(2 * encodeLabel(new LabelCodec(), Label.of(MISSING)).length);
    }

    @Test
    void unchangedLabelTakesOneByteAndIsShared() {
        LabelCodec sender = new LabelCodec();
        LabelCodec receiver = new LabelCodec();
        Label first = receiver.read(new WireReader(encodeLabel(sender, Label.of(MISSING))));
        assertThat(receiver.read(new WireReader(encodeLabel(sender, Label.STABLE))))
                .isEqualTo(Label.STABLE);

        byte[] bytes = encodeLabel(sender, Label.of(MISSING));

        assertThat(bytes).hasSize(1);
        assertThat(receiver.read(new WireReader(bytes))).isSameAs(first);
    }

    private static byte[] encodeLabel(LabelCodec codec, Label label) {
        WireWriter writer = new WireWriter();
        codec.write(writer, label);
        return writer.toByteArray();
    }

    private static AbsentSpan createLateSpan(int second) {
        return new AbsentSpan(
                0, IntList.of(second % 20, second % 20 + 1), second * SECOND, (second + 3) * SECOND, 600 * SECOND);
    }
}
