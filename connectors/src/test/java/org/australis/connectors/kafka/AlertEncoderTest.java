package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.AlertTiming;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlertEncoderTest {
    private static final Schema SCHEMA =
            new Schema(List.of(new Field("source", DataType.INT), new Field("snr", DataType.INT)));
    private static final QueryDescription QUERY =
            new QueryDescription(1, "q", SCHEMA, List.of(0), 0, 0, false, 0, List.of());

    private final List<byte[]> state = new ArrayList<>();
    private AlertEncoder encoder = createEncoder(state);
    private long savedBytes;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void aCorrectionGivesTheSameNoticesWhereverTheRestartIs(int restartIndex) {
        // A large snapshot makes the later entries updates.
        publishEvent(new QueryEvent.Stable(
                0, 10, createRows(0, 9, IntStream.range(100, 1000).toArray())));
        List<QueryEvent> events = List.of(
                new QueryEvent.Tentative(10, 20, createRows(10, 7, 1, 2), List.of()),
                new QueryEvent.Tentative(10, 20, createRows(10, 7, 1, 2), List.of()),
                new QueryEvent.Tentative(10, 20, createRows(10, 8, 1), List.of()),
                new QueryEvent.Undo(10, 20),
                new QueryEvent.Stable(10, 20, createRows(10, 8, 1, 3)));
        List<String> notices = new ArrayList<>();
        for (int index = 0; index < events.size(); index++) {
            if (index == restartIndex) {
                assertThat(state).hasSize(index + 1);
                encoder = createEncoder(state);
            }
            notices.addAll(publishEvent(events.get(index)));
        }
        assertThat(notices)
                .containsExactly(
                        "initial 1 7", "initial 2 7", "update 1 8", "update 1 8", "initial 3 8", "retraction 2 7");
    }

    @Test
    void anAlertKeepsTheRowOfTheOldestVersionAcrossARestart() {
        publishEvent(new QueryEvent.Stable(
                0, 10, createRows(0, 9, IntStream.range(100, 1000).toArray())));
        QueryEvent event = QueryEvent.Tentative.ofVersions(
                10,
                20,
                List.of(
                        new QueryEvent.Version(createRows(10, 7, 1), List.of()),
                        new QueryEvent.Version(createRows(10, 8, 1), List.of())));
        assertThat(publishEvent(event)).containsExactly("initial 1 7");
        assertThat(state).hasSize(2);
        encoder = createEncoder(state);
        assertThat(publishEvent(event)).isEmpty();
    }

    @Test
    void aDropRetractsEachOpenAlertOnce() {
        publishEvent(new QueryEvent.Stable(
                0, 10, createRows(0, 9, IntStream.range(100, 1000).toArray())));
        publishEvent(new QueryEvent.Tentative(10, 20, createRows(10, 7, 1, 2), List.of()));
        assertThat(encoder.encodeDrop(QUERY)).hasSize(2);
        EventEncoder.StateEntry entry = encoder.saveState();
        assertThat(entry.index()).isZero();

        encoder = createEncoder(List.of(entry.bytes()));
        assertThat(encoder.getResumeTime()).isEqualTo(10);
        assertThat(encoder.encodeDrop(QUERY)).isEmpty();
    }

    @Test
    void savedStateGrowsLinearlyWithTheAlerts() {
        int alertCount = 5000;
        for (int index = 0; index < alertCount; index++) {
            assertThat(publishEvent(new QueryEvent.Stable(index, index + 1, createRows(index, 7, index))))
                    .hasSize(1);
        }
        assertThat(savedBytes).isLessThan(300L * alertCount);
        assertThat(createEncoder(state).getResumeTime()).isEqualTo(alertCount);
    }

    private static AlertEncoder createEncoder(List<byte[]> storedState) {
        AlertEncoder created = new AlertEncoder(0, storedState);
        created.setAlertTiming(new AlertTiming(0, Timestamps.END));
        return created;
    }

    private List<String> publishEvent(QueryEvent event) {
        List<EventEncoder.Message> messages = encoder.encodeEvent(QUERY, event);
        EventEncoder.StateEntry entry = encoder.saveState();
        state.subList(entry.index(), state.size()).clear();
        state.add(entry.bytes());
        savedBytes += entry.bytes().length;
        return messages.stream()
                .map(message -> Json.decode(message.value(), JsonNode.class))
                .map(notice -> notice.get("alert_type").asText() + " " + notice.at("/values/source") + " "
                        + notice.at("/values/snr"))
                .toList();
    }

    private static Batch createRows(long time, int snr, int... sources) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, sources.length);
        for (int source : sources) {
            builder.getColumn(0).appendInt(source);
            builder.getColumn(1).appendInt(snr);
            builder.endRow(time);
        }
        return builder.build();
    }
}
