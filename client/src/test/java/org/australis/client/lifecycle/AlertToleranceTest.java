package org.australis.client.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.AlertTiming;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class AlertToleranceTest {
    private static final long DELAY_NANOS = 30 * SECOND;
    private static final Schema SCHEMA = Schema.of(
            new Field("name", DataType.VARCHAR),
            new Field("ts", DataType.TIMESTAMP),
            new Field("dm", DataType.REAL.withNullable(true)),
            new Field("ra", DataType.DOUBLE),
            new Field("dec", DataType.DOUBLE.withNullable(true)),
            new Field("band", DataType.DOUBLE));
    private static final QueryDescription QUERY = new QueryDescription(
            1,
            "q",
            SCHEMA,
            List.of(1, 2, 3, 4, 5),
            0,
            1,
            false,
            0,
            List.of(),
            1,
            List.of(
                    new KeyTolerance(List.of(1), BigDecimal.valueOf(100 * MILLISECOND)),
                    new KeyTolerance(List.of(2), BigDecimal.valueOf(5)),
                    new KeyTolerance(List.of(3, 4), BigDecimal.ONE)),
            new AlertTiming(100 * MILLISECOND, 100 * MILLISECOND));

    record CaseFile(String description, Map<String, Case> cases) {}

    record Case(Map<String, JsonNode> rows, List<List<String>> steps) {}

    static Stream<Arguments> listCases() throws IOException {
        try (InputStream input = AlertToleranceTest.class.getResourceAsStream("/tolerance-cases.json")) {
            return Json.decode(input.readAllBytes(), CaseFile.class).cases().entrySet().stream()
                    .map(entry -> Arguments.of(entry.getKey(), entry.getValue()));
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listCases")
    void sharedCasesHoldWithAndWithoutRestarts(String name, Case testCase, @TempDir Path directory) throws IOException {
        AlertLifecycle continuous = new AlertLifecycle(QUERY, 0);
        AlertLifecycle restored = new AlertLifecycle(QUERY, 0);
        for (List<String> step : testCase.steps()) {
            QueryEvent event = parseEvent(step.getFirst(), testCase.rows());
            List<String> expected = step.subList(1, step.size());
            assertThat(formatChanges(continuous.applyEvent(event, DELAY_NANOS), testCase.rows()))
                    .as(name)
                    .isEqualTo(expected);

            restored = copyThroughSnapshot(restored);
            assertThat(formatChanges(restored.applyEvent(event, DELAY_NANOS), testCase.rows()))
                    .isEqualTo(expected);

            try (AlertStore store = new AlertStore(AlertOptions.DEFAULT.withStateFile(directory.resolve("state")))) {
                store.bindQuery(QUERY);
                store.applyEvent(event, DELAY_NANOS);
                assertThat(formatChanges(store.listPendingChanges(), testCase.rows()))
                        .isEqualTo(expected);
                store.acknowledgeChanges(expected.size());
            }
        }
    }

    @Test
    void keepsEveryOpenAlertButOnlyTheLatestClosedOnes() {
        int alertCount = 3 * AlertMatcher.RETAINED_ALERT_COUNT;
        AlertLifecycle lifecycle = new AlertLifecycle(QUERY, 0);
        lifecycle.applyEvent(new QueryEvent.Tentative(0, Timestamps.END, createBursts(alertCount, 0), List.of()), 0);
        lifecycle.applyEvent(new QueryEvent.Stable(0, 1, Batch.EMPTY), 0);
        lifecycle = copyThroughSnapshot(lifecycle);

        assertThat(lifecycle.applyEvent(
                        new QueryEvent.Stable(1, (alertCount + 1) * SECOND, createBursts(alertCount, 20)), 0))
                .hasSize(alertCount)
                .allMatch(change -> change.type() == AlertChange.Type.CONFIRMED);
        WireWriter snapshot = new WireWriter();
        lifecycle.writeState(snapshot);
        assertThat(snapshot.size()).isLessThan(9 * alertCount + 150 * AlertMatcher.RETAINED_ALERT_COUNT);
    }

    @Test
    void closedAlertsBeyondTheRetainedCountMatchWithinTheIdRetention() {
        int alertCount = 3 * AlertMatcher.RETAINED_ALERT_COUNT;
        long frontier = (alertCount + 1) * SECOND;
        AlertLifecycle lifecycle = new AlertLifecycle(QUERY, 0);
        lifecycle.updateIdRetention(frontier);
        lifecycle.applyEvent(new QueryEvent.Stable(0, frontier, createBursts(alertCount, 0)), 0);
        Batch firstBurst = createBursts(1, 20);
        firstBurst.times()[0] = frontier;

        assertThat(copyThroughSnapshot(lifecycle)
                        .applyEvent(new QueryEvent.Stable(frontier, frontier + 1, firstBurst), 0))
                .map(AlertChange::type)
                .containsExactly(AlertChange.Type.CONFIRMED);
    }

    @Test
    void failsInsteadOfForgettingAnAlertThatCanRecur() {
        int alertCount = AlertLifecycle.MAX_MATCHABLE_ALERT_COUNT + 1;
        long frontier = (alertCount + 1) * SECOND;
        AlertLifecycle lifecycle = new AlertLifecycle(QUERY, 0);
        lifecycle.updateIdRetention(Timestamps.END);
        lifecycle.applyEvent(new QueryEvent.Stable(0, frontier, createBursts(alertCount, 0)), 0);

        assertThatThrownBy(() -> lifecycle.applyEvent(new QueryEvent.Stable(frontier, frontier + 1, Batch.EMPTY), 0))
                .hasMessageContaining("--forget-after");
    }

    private static AlertLifecycle copyThroughSnapshot(AlertLifecycle lifecycle) {
        WireWriter snapshot = new WireWriter();
        lifecycle.writeState(snapshot);
        return AlertLifecycle.readState(new WireReader(snapshot.toByteArray()));
    }

    /** Returns one row per second. */
    private static Batch createBursts(int rowCount, long offsetMilliseconds) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, rowCount);
        for (long second = 1; second <= rowCount; second++) {
            appendRow(
                    builder,
                    "burst",
                    Json.MAPPER.valueToTree(List.of(second, second * 1000 + offsetMilliseconds, 5, 1, 0, 1)));
        }
        return builder.build();
    }

    private static void appendRow(BatchBuilder builder, String name, JsonNode fields) {
        builder.getColumn(0).appendString(name);
        builder.getColumn(1).appendLong(fields.get(1).asLong() * MILLISECOND);
        for (int column = 2; column < SCHEMA.size(); column++) {
            Values.appendJson(builder.getColumn(column), SCHEMA.getType(column), fields.get(column));
        }
        builder.endRow(fields.get(0).asLong() * SECOND);
    }

    private static Batch createRows(List<String> names, Map<String, JsonNode> rows) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, 1);
        names.forEach(name -> appendRow(builder, name, Objects.requireNonNull(rows.get(name))));
        return builder.build();
    }

    private static QueryEvent parseEvent(String text, Map<String, JsonNode> rows) {
        List<String> fields = List.of(text.split(" ", -1));
        long from = Long.parseLong(fields.get(1)) * SECOND;
        long to = fields.get(2).equals("end") ? Timestamps.END : Long.parseLong(fields.get(2)) * SECOND;
        Batch batch = createRows(fields.subList(3, fields.size()), rows);
        return fields.getFirst().equals("stable")
                ? new QueryEvent.Stable(from, to, batch)
                : new QueryEvent.Tentative(from, to, batch, List.of());
    }

    private static List<String> formatChanges(List<AlertChange> changes, Map<String, JsonNode> rows) {
        Map<Long, String> namesById = new HashMap<>();
        for (String name : rows.keySet()) {
            namesById.put(RowHash.hashKeys(createRows(List.of(name), rows), QUERY.keyColumns())[0], name);
        }
        return changes.stream()
                .map(change -> change.type().name().toLowerCase(Locale.ROOT) + " "
                        + ((Column.Bytes) change.row().batch().getColumn(0))
                                .getString(change.row().index()) + " "
                        + namesById.get(change.row().id()))
                .toList();
    }
}
