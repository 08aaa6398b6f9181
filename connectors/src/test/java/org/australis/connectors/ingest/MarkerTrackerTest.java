package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;

class MarkerTrackerTest {
    private static final TableDefinition TABLE = ((Statement.CreateTable)
                    StatementParser.parseScript("CREATE TABLE t (ts TIMESTAMP(3)) WITH (marker = '#end')")
                            .getFirst())
            .definition();

    private final MarkerTracker tracker = new MarkerTracker(2);

    @Test
    void theMarkersOfLaterConnectionsWaitForAnEarlierBlock() throws InterruptedException {
        assertThat(tracker.addChunk(RowChunk.EMPTY.withConnection(1, false))).isEmpty();
        assertThat(addMarker(2, 1)).isEmpty();
        assertThat(tracker.addChunk(RowChunk.EMPTY.withConnection(2, true))).isEmpty();
        assertThat(addMarker(3, 2)).isEmpty();
        assertThat(addMarker(4, 2)).isEmpty();
        assertThat(addMarker(1, 1)).hasValue(Timestamps.SECOND);
        assertThat(tracker.addChunk(RowChunk.EMPTY.withConnection(1, true))).hasValue(2 * Timestamps.SECOND);
    }

    @Test
    void aRepeatedMarkerOfOneConnectionCountsOnce() throws InterruptedException {
        assertThat(addMarker(1, 1)).isEmpty();
        assertThat(addMarker(1, 1)).isEmpty();
        assertThat(addMarker(2, 1)).hasValue(Timestamps.SECOND);
    }

    @Test
    void markersWithoutATimeAreMatchedByTheirOrderInEachConnection() throws InterruptedException {
        assertThat(tracker.addChunk(RowChunk.EMPTY.withConnection(2, false))).isEmpty();
        assertThat(addUntimedBlock(1, 1)).isEmpty();
        assertThat(addUntimedBlock(1, 5)).isEmpty();
        assertThat(addUntimedBlock(2, 2)).hasValue(2 * Timestamps.SECOND + 1);
        assertThat(addUntimedBlock(2, 4)).hasValue(5 * Timestamps.SECOND + 1);
    }

    @Test
    void aSenderThatHasMissedABlockDoesNotPassTheOthers() throws InterruptedException {
        assertThat(addUntimedBlock(1, 1)).isEmpty();
        assertThat(addUntimedBlock(2, 6)).hasValue(Timestamps.SECOND + 1);
        assertThat(addUntimedBlock(1, 5)).hasValue(6 * Timestamps.SECOND + 1);
    }

    private OptionalLong addUntimedBlock(long connection, int second) throws InterruptedException {
        addText(connection, "ts\n" + Instant.ofEpochSecond(second));
        return addText(connection, "#end");
    }

    private OptionalLong addMarker(long connection, int second) throws InterruptedException {
        return addText(connection, "#end " + Instant.ofEpochSecond(second));
    }

    private OptionalLong addText(long connection, String text) throws InterruptedException {
        Input input = Input.fromStandardInput(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
        try (InputReader reader = new InputReader(
                TABLE,
                InputLayout.fromOptions(TABLE, Map.of()),
                List.of(input),
                _ -> StreamAssigner.createEmpty(TABLE))) {
            return tracker.addChunk(
                    Objects.requireNonNull(reader.pollChunk(Long.MAX_VALUE)).withConnection(connection, false));
        }
    }
}
