package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.junit.jupiter.api.Test;

class SegmentCutterTest {
    private final Continuity continuity = new Continuity(
            IngestOptions.Mode.FILES,
            new ContinuityOptions(null, null, Timestamps.END, false, false),
            Timestamps.SECOND,
            null);
    private final SegmentCutter cutter = new SegmentCutter(
            new TableDefinition(
                    "t",
                    Schema.of(new Field("ts", DataType.TIMESTAMP), new Field("id", DataType.INT)),
                    false,
                    0,
                    1,
                    -1,
                    Map.of()),
            continuity,
            false,
            IngestOptions.Mode.FILES);

    @Test
    void newInputContinuesEachStreamAndSharesSegmentsWithinARegion() {
        addStream("1", "r01", 10);
        addStream("2", "r01", 20);
        addStream("3", "r02", 20);
        assertThat(cutRows(40, new long[] {30, 31, 32}, 1, 3, 1))
                .containsExactly("[1] 10-40 [30, 32]", "[2] 20-40 []", "[3] 20-40 [31]");
        assertThat(cutRows(50, new long[] {41, 42}, 2, 1)).containsExactly("[1, 2] 40-50 [41, 42]", "[3] 40-50 []");
    }

    @Test
    void repeatedInputIsResentFromTheFirstRowOfEachStream() {
        addStream("1", "r01", 100);
        addStream("2", "r01", 100);
        addStream("3", "r01", Timestamps.END);
        assertThat(cutRows(40, new long[] {35, 30}, 1, 1)).containsExactly("[1] 30-40 [35, 30]");
        assertThat(cutRows(110, new long[] {105}, 2)).containsExactly("[1] 40-110 [] ends resend", "[2] 100-110 [105]");
        assertThat(cutRows(Timestamps.END, new long[0])).containsExactly("[1, 2] 110-" + Timestamps.END + " []");
    }

    private void addStream(String name, String region, long committedFrontier) {
        SpanSet presentSpans = new SpanSet();
        presentSpans.add(Timestamps.BEGINNING, committedFrontier);
        cutter.addStream(
                new StreamDescription(name, "", region, 0),
                new ResumePoint(
                        committedFrontier,
                        presentSpans,
                        new SpanSet(),
                        StreamHistory.EMPTY,
                        committedFrontier,
                        Timestamps.BEGINNING,
                        Timestamps.BEGINNING,
                        Timestamps.END,
                        new StreamStatus(
                                "t",
                                name,
                                "",
                                region,
                                "active",
                                committedFrontier,
                                committedFrontier,
                                List.of(),
                                List.of(),
                                0,
                                false,
                                0,
                                0,
                                0,
                                committedFrontier,
                                Timestamps.BEGINNING)));
    }

    private List<String> cutRows(long to, long[] times, int... streams) {
        Batch rows = new Batch(
                times.length, times, new Column[] {new Column.Longs(times, null), new Column.Ints(streams, null)});
        cutter.findRepetitions(rows);
        return cutter.cutStep(rows, to).segments().stream()
                .map(segment -> segment.streams() + " " + segment.from() + "-" + segment.to() + " "
                        + Arrays.toString(segment.rows().times()) + (segment.endsResend() ? " ends resend" : ""))
                .toList();
    }
}
