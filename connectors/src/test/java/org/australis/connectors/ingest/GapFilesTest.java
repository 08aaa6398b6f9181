package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.australis.connectors.input.RejectionLog;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GapFilesTest {
    @TempDir
    Path directory;

    @Test
    void twoGapsOfOneStreamHaveTwoFilesBesideALongGapOfAnother() {
        GapFiles files = openGapFiles();
        String firstId = selectId(files, new Span(10, 20));
        String secondId = selectId(files, new Span(30, 40));
        assertThat(secondId).isNotEqualTo(firstId);
        assertThat(selectId(openGapFiles(), new Span(30, 45))).isEqualTo(secondId);
        assertThat(selectId(openGapFiles(), new Span(50, 60))).isNotIn(firstId, secondId);
    }

    private GapFiles openGapFiles() {
        IngestOptions options = new IngestOptions(
                Map.of(),
                new StreamSelection(List.of(), List.of(), false),
                IngestOptions.Mode.PIPE,
                new BoundaryOptions(null, null, 1),
                new ContinuityOptions(null, null, Timestamps.END, false, false),
                RejectionLog.ErrorPolicy.SKIP,
                1,
                Timestamps.BEGINNING,
                directory,
                true,
                null,
                List.of(directory));
        return new GapFiles(new StateFiles(options, "t", "0"), 0);
    }

    /** Returns the file for {@code span} of stream 1, in a step in which the gap of stream 2 continues. */
    private static String selectId(GapFiles files, Span span) {
        files.recordGaps(Map.of(
                new SegmentCutter.Gap("r01", span, true), List.of("1"),
                new SegmentCutter.Gap("r01", new Span(0, span.to()), false), List.of("2")));
        files.storeIds();
        return files.selectId("1", null);
    }
}
