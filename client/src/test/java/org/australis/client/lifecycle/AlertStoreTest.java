package org.australis.client.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.Column;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.schema.AlertTiming;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.feed.MissingInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class AlertStoreTest {
    private static final Schema SCHEMA = Schema.of(new Field("name", DataType.VARCHAR), new Field("snr", DataType.INT));
    private static final long DELAY_NANOS = 30 * Timestamps.SECOND;

    @TempDir
    Path directory;

    record CaseFile(String description, Map<String, List<List<String>>> cases) {}

    static Stream<Arguments> listCases() throws IOException {
        try (InputStream input = AlertStoreTest.class.getResourceAsStream("/lifecycle-cases.json")) {
            return Json.decode(input.readAllBytes(), CaseFile.class).cases().entrySet().stream()
                    .map(entry -> Arguments.of(entry.getKey(), entry.getValue()));
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listCases")
    void sharedCasesHoldWithAndWithoutRestarts(String name, List<List<String>> steps) throws IOException {
        AlertLifecycle continuous = new AlertLifecycle(List.of(0), 0);
        AlertLifecycle restored = new AlertLifecycle(List.of(0), 0);
        for (List<String> step : steps) {
            QueryEvent event = parseEvent(step.getFirst());
            List<String> expected = step.subList(1, step.size());
            assertThat(formatChanges(continuous.applyEvent(event, DELAY_NANOS)))
                    .as(name)
                    .isEqualTo(expected);

            WireWriter snapshot = new WireWriter();
            restored.writeState(snapshot);
            restored = AlertLifecycle.readState(new WireReader(snapshot.toByteArray()));
            assertThat(formatChanges(restored.applyEvent(event, DELAY_NANOS))).isEqualTo(expected);

            try (AlertStore store = openStore(1)) {
                store.applyEvent(event, DELAY_NANOS);
            }
            for (int index = 0; index <= expected.size(); index++) {
                try (AlertStore store = openStore(1)) {
                    assertThat(formatChanges(store.listPendingChanges()))
                            .isEqualTo(expected.subList(index, expected.size()));
                    store.acknowledgeChanges(index < expected.size() ? 1 : 0);
                }
            }
        }
    }

    @Test
    void fileSizeIsBoundedAndRecentIdsSurviveCompaction() throws IOException {
        int eventCount = 3 * ClosedIds.MIN_RETAINED_COUNT / 10_000;
        try (AlertStore store = openStore(1)) {
            store.setIdRetention(0);
            for (int time = 0; time < eventCount; time++) {
                store.applyEvent(new QueryEvent.Stable(time, time + 1, createRows(time, time * 10_000, 10_000)), 0);
                store.acknowledgeChanges(20_000);
                assertThat(Files.size(getStateFile())).isLessThan(19_000_000);
            }
        }
        try (AlertStore store = openStore(1)) {
            assertThat(store.getAcknowledgedCount()).isEqualTo(20_000L * eventCount);
            int oldestRetainedKey = 2 * ClosedIds.MIN_RETAINED_COUNT;
            store.applyEvent(
                    new QueryEvent.Stable(eventCount, Timestamps.END, createRows(eventCount, oldestRetainedKey, 1)), 0);
            assertThat(formatChanges(store.listPendingChanges())).containsExactly("confirmed 2000000@0=0");
        }
    }

    @Test
    void refusesTooManyTentativeRows() {
        QueryEvent event =
                new QueryEvent.Tentative(0, 1, createRows(0, 0, AlertLifecycle.MAX_TENTATIVE_ROW_COUNT + 1), List.of());
        assertThatThrownBy(() -> new AlertLifecycle(List.of(0), 0).applyEvent(event, 0))
                .hasMessageContaining("over 1000000 tentative rows");
    }

    @Test
    void dropsATornTailButRefusesADamagedSnapshot() throws IOException {
        byte[] bytesBeforeSync;
        try (AlertStore store = openStore(1)) {
            store.applyEvent(parseEvent("tentative 0 10 a@1=5"), 0);
            bytesBeforeSync = Files.readAllBytes(getStateFile());
            store.acknowledgeChanges(1);
        }
        byte[] bytes = Files.readAllBytes(getStateFile());
        byte[] tornBytes = Arrays.copyOf(bytes, bytes.length - 1);
        Files.write(getStateFile(), tornBytes);
        assertThatThrownBy(() -> openStore(1)).hasMessageContaining("in data that had been synced");
        System.arraycopy(bytesBeforeSync, 0, tornBytes, 0, bytesBeforeSync.length);
        Files.write(getStateFile(), tornBytes);
        try (AlertStore store = openStore(1)) {
            assertThat(store.listPendingChanges()
                            .getFirst()
                            .missing()
                            .getFirst()
                            .region())
                    .isEqualTo("r05");
        }
        bytes[40] ^= 1;
        Files.write(getStateFile(), bytes);
        assertThatThrownBy(() -> openStore(1)).hasMessageContaining("corrupt record");
        assertThat(getStateFile()).hasBinaryContent(bytes);
    }

    @Test
    void refusesALockedFileAnotherQueryAndAForeignFile() throws IOException {
        try (AlertStore _ = openStore(1)) {
            assertThatThrownBy(() -> openStore(1)).hasMessageContaining("in use by another subscriber");
        }
        try (AlertStore store = openStore(1)) {
            assertThatThrownBy(() -> store.bindQuery(describeQuery(2)))
                    .hasMessageContaining("belongs to another query");
        }
        Files.writeString(getStateFile(), "notes");
        assertThatThrownBy(() -> openStore(1)).hasMessageContaining("is not a state file");
        assertThat(getStateFile()).hasContent("notes");
    }

    @Test
    void openAlertGetsNullInAnAppendedColumn() throws IOException {
        try (AlertStore store = openStore(1)) {
            store.applyEvent(parseEvent("tentative 0 2 a@1=5"), 0);
            store.acknowledgeChanges(1);
        }
        Schema widerSchema = SCHEMA.append(List.of(new Field("width", DataType.INT)));
        QueryDescription wider = new QueryDescription(1, "q", widerSchema, List.of(0), 0, 1, false, 0, List.of());
        try (AlertStore store = openStore(1)) {
            store.bindQuery(wider);
            store.applyEvent(new QueryEvent.Stable(0, Timestamps.END, Batch.EMPTY), 0);

            assertThat(formatChanges(store.listPendingChanges())).containsExactly("withdrawn a@1=5");
            assertThat(store.listPendingChanges()
                            .getFirst()
                            .row()
                            .toBatch()
                            .getColumn(2)
                            .isNull(0))
                    .isTrue();
            assertThat(store.findQuery()).isEqualTo(wider);
        }
    }

    private Path getStateFile() {
        return directory.resolve("state");
    }

    @Test
    void startOfTheFirstRunIsStoredBeforeAnyEvent() throws IOException {
        new AlertStore(new AlertOptions(20, Timestamps.END, 0, getStateFile())).close();
        try (AlertStore store = openStore(1)) {
            assertThat(store.getStableFrontier()).isEqualTo(20);
        }
    }

    @Test
    void unfinishedActionIsKnownToTheNextRunUntilItEnds() throws IOException {
        try (AlertStore store = openStore(1)) {
            store.applyEvent(parseEvent("tentative 0 10 a@1=5 b@2=6"), 0);
            store.beginAction();
        }
        try (AlertStore store = openStore(1)) {
            assertThat(store.findUnfinishedAction())
                    .extracting(change -> change.row().getTime())
                    .isEqualTo(Timestamps.SECOND);
            assertThat(store.listPendingChanges()).hasSize(1);
            store.endAction();
        }
        try (AlertStore store = openStore(1)) {
            assertThat(store.findUnfinishedAction()).isNull();
        }
    }

    @Test
    void stateHoldsMoreValuesThanOneEncodedBatch() {
        int rowCount = 50_000;
        Schema schema = Schema.of(IntStream.range(0, 200)
                .mapToObj(column -> new Field("c" + column, DataType.INT))
                .toArray(Field[]::new));
        BatchBuilder builder = new BatchBuilder(schema, rowCount);
        for (int row = 0; row < rowCount; row++) {
            for (int column = 0; column < schema.size(); column++) {
                builder.getColumn(column).appendInt(row);
            }
            builder.endRow(0);
        }
        AlertLifecycle lifecycle = new AlertLifecycle(List.of(0), 0);
        Batch rows = builder.build();
        lifecycle.applyEvent(new QueryEvent.Tentative(0, 1, rows, List.of()), 0);
        WireWriter writer = new WireWriter();
        lifecycle.writeState(writer);

        AlertLifecycle restored = AlertLifecycle.readState(new WireReader(writer.toByteArray()));
        assertThat(restored.applyEvent(new QueryEvent.Stable(0, 1, Batch.EMPTY), 0))
                .hasSize(rowCount);
        WireWriter rowWriter = new WireWriter();
        DividedBatchCodec.writeBatch(rowWriter, rows);
        assertThat((long) writer.size())
                .as("the size of a state with each row once")
                .isLessThan(rowWriter.size() * 3L / 2);
    }

    @Test
    void confirmedIdIsNeverNewAgain() {
        AlertLifecycle lifecycle = new AlertLifecycle(describeQuery(1), 0);
        lifecycle.applyEvent(new QueryEvent.Stable(0, 1, createRows(0, 0, ClosedIds.MIN_RETAINED_COUNT + 1)), 0);

        assertThat(lifecycle.applyEvent(new QueryEvent.Stable(1, 2, createRows(1, 0, 1)), 0))
                .map(AlertChange::type)
                .containsExactly(AlertChange.Type.CONFIRMED);
    }

    @Test
    void alertWithAnUnboundedDelayIsNotWithdrawnBeforeItsLaterRow() {
        AlertLifecycle lifecycle = new AlertLifecycle(describeQuery(1), 0);

        assertThat(Stream.of("tentative 0 10 a@1=5", "stable 0 60", "stable 60 70 a@61=5")
                        .flatMap(
                                event -> lifecycle
                                        .applyEvent(
                                                parseEvent(event),
                                                describeQuery(1).alertTiming().withdrawalDelayNanos())
                                        .stream()))
                .map(AlertChange::type)
                .containsExactly(AlertChange.Type.NEW, AlertChange.Type.CONFIRMED);
    }

    @Test
    void subscribersAgreeOnTheRowIdOfAConfirmationWithATolerance() {
        QueryDescription query = new QueryDescription(
                1,
                "q",
                SCHEMA,
                List.of(0, 1),
                0,
                1,
                false,
                0,
                List.of(),
                1,
                List.of(new KeyTolerance(List.of(1), BigDecimal.TEN)),
                AlertTiming.UNBOUNDED);
        AlertLifecycle liveLifecycle = new AlertLifecycle(query, 0);
        liveLifecycle.applyEvent(parseEvent("tentative 0 10 a@1=5"), 0);
        QueryEvent stable = parseEvent("stable 0 10 a@1=6");

        String recordId = EventJsonWriter.computeRowIds(query, ((QueryEvent.Stable) stable).rows())
                .getFirst();
        assertThat(List.of(liveLifecycle, new AlertLifecycle(query, 0)))
                .map(lifecycle -> EventJsonWriter.formatChange(
                        query, lifecycle.applyEvent(stable, 0).getLast()))
                .allSatisfy(json -> assertThat(json).contains("\"row_id\":\"" + recordId + "\""));
    }

    @Test
    void fullStateFailsUntilTheRetentionOfItsIdsHasPassed() throws IOException {
        QueryEvent nextEvent = new QueryEvent.Stable(10, 11, createRows(10, 0, 1));
        try (AlertStore store = openStore(1)) {
            int rowCount = AlertLifecycle.MAX_CLOSED_ID_COUNT / 10 + 1;
            for (int time = 0; time < 10; time++) {
                store.applyEvent(new QueryEvent.Stable(time, time + 1, createRows(time, time * rowCount, rowCount)), 0);
                store.acknowledgeChanges(2 * rowCount);
            }
            assertThatThrownBy(() -> store.applyEvent(nextEvent, 0)).hasMessageContaining("--forget-after");
            store.setIdRetention(10);
        }
        try (AlertStore store = openStore(1)) {
            assertThatThrownBy(() -> store.applyEvent(nextEvent, 0)).hasMessageContaining("--forget-after");
            store.setIdRetention(9);
            store.applyEvent(nextEvent, 0);
        }
        try (AlertStore store = openStore(1)) {
            assertThat(formatChanges(store.listPendingChanges())).containsExactly("new 0@0=0", "confirmed 0@0=0");
        }
    }

    /** The acknowledgements in the log count changes, so a replay must give those that the earlier release gave. */
    @Test
    void logAfterASnapshotWithoutAnIdRetentionReplaysWithEvictionByCount() {
        WireWriter snapshot = new WireWriter();
        snapshot.writeList(List.of(0), WireWriter::writeInt);
        snapshot.writeLong(0);
        snapshot.writeVarLong(0);
        DividedBatchCodec.writeBatch(snapshot, Batch.EMPTY);
        DividedBatchCodec.writeBatch(snapshot, Batch.EMPTY);
        AlertLifecycle lifecycle = AlertLifecycle.readState(new WireReader(snapshot.toByteArray()));
        lifecycle.applyEvent(new QueryEvent.Stable(0, 1, createRows(0, 0, ClosedIds.MIN_RETAINED_COUNT + 1)), 0);

        assertThat(formatChanges(lifecycle.applyEvent(new QueryEvent.Stable(1, 2, createRows(1, 0, 1)), 0)))
                .containsExactly("new 0@0=0", "confirmed 0@0=0");
        assertThat(lifecycle.updateIdRetention(0)).isTrue();
    }

    @Test
    void stateWithATentativeAlertResumesAtAnExplicitTime() throws IOException {
        try (AlertStore store = openStore(1)) {
            store.applyEvent(parseEvent("tentative 0 10 a@1=5"), DELAY_NANOS);
        }
        try (AlertStore store = openStore(1)) {
            assertThat(store.getStableFrontier()).isEqualTo(Timestamps.MIN_ROW_TIME);
        }
    }

    private AlertStore openStore(long queryId) throws IOException {
        AlertStore store = new AlertStore(AlertOptions.DEFAULT.withStateFile(getStateFile()));
        store.bindQuery(describeQuery(queryId));
        return store;
    }

    private static QueryDescription describeQuery(long queryId) {
        return new QueryDescription(queryId, "q", SCHEMA, List.of(0), 0, 1, false, 0, List.of());
    }

    private static Batch createRows(long time, int firstKey, int rowCount) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, rowCount);
        for (int index = 0; index < rowCount; index++) {
            appendRow(builder, Integer.toString(firstKey + index), time, 0);
        }
        return builder.build();
    }

    private static void appendRow(BatchBuilder builder, String key, long time, int value) {
        builder.getColumn(0).appendString(key);
        builder.getColumn(1).appendInt(value);
        builder.endRow(time);
    }

    private static QueryEvent parseEvent(String text) {
        if (text.contains(" | ")) {
            List<QueryEvent.Tentative> events = Stream.of(text.split(" \\| ", -1))
                    .map(part -> (QueryEvent.Tentative) parseEvent(part))
                    .toList();
            return QueryEvent.Tentative.ofVersions(
                    events.getFirst().from(),
                    events.getFirst().to(),
                    events.stream().map(event -> event.versions().getFirst()).toList());
        }
        String[] fields = text.split("[ @=]", -1);
        BatchBuilder builder = new BatchBuilder(SCHEMA, 1);
        for (int index = 3; index < fields.length; index += 3) {
            appendRow(builder, fields[index], parseTime(fields[index + 1]), Integer.parseInt(fields[index + 2]));
        }
        long from = parseTime(fields[1]);
        long to = parseTime(fields[2]);
        return switch (fields[0]) {
            case "stable" -> new QueryEvent.Stable(from, to, builder.build());
            case "undo" -> new QueryEvent.Undo(from, to);
            default ->
                new QueryEvent.Tentative(
                        from,
                        to,
                        builder.build(),
                        List.of(new MissingInput(MissingInput.Cause.ABSENT, "t", "r05", List.of("20"), "", 0)));
        };
    }

    private static long parseTime(String text) {
        return text.equals("end") ? Timestamps.END : Long.parseLong(text) * Timestamps.SECOND;
    }

    private static List<String> formatChanges(List<AlertChange> changes) {
        return changes.stream()
                .map(change -> {
                    AlertRow row = change.row();
                    return "%s %s@%d=%d"
                            .formatted(
                                    change.type().name().toLowerCase(Locale.ROOT),
                                    ((Column.Bytes) row.batch().getColumn(0)).getString(row.index()),
                                    row.getTime() / Timestamps.SECOND,
                                    row.batch().getInts(1)[row.index()]);
                })
                .toList();
    }
}
