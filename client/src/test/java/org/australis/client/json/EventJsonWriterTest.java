package org.australis.client.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.junit.jupiter.api.Test;

class EventJsonWriterTest {
    private static final Schema SCHEMA =
            Schema.of(new Field("name", DataType.VARCHAR), new Field("snr", DataType.DOUBLE.withNullable(true)));
    private static final QueryDescription QUERY =
            new QueryDescription(1, "q", SCHEMA, List.of(0), 0, 1, false, 0, List.of());

    @Test
    void writesRowsOnOneLineWithNullForTheEndsOfTime() throws IOException {
        Batch rows = createRow("a\"\n", Double.NaN);
        assertThat(formatEvent(new QueryEvent.Stable(Timestamps.BEGINNING, Timestamps.END, rows)))
                .isEqualTo("""
                        {"type":"stable","from":null,"to":null,"rows":[{"id":"%s","time":"1970-01-01T00:00:00.250Z",\
                        "values":{"name":"a\\"\\n","snr":"NaN"}}]}""", EventJsonWriter.computeRowIds(QUERY, rows).getFirst());
    }

    @Test
    void writesWhatIsMissing() throws IOException {
        List<MissingInput> missing =
                List.of(new MissingInput(MissingInput.Cause.ABSENT, "t", "r05", List.of("20"), "", 0));
        String missingJson = """
                "missing":[{"region":"r05","sites":["20"],"table":"t","since":"1970-01-01T00:00:00Z","cause":"absent"}]}""";
        String spanJson = "\"from\":\"1970-01-01T00:00:00Z\",\"to\":\"1970-01-01T00:00:01Z\"";

        assertThat(formatEvent(new QueryEvent.Status(FeedState.TENTATIVE, missing)))
                .isEqualTo("{\"type\":\"status\",\"state\":\"tentative\"," + missingJson);
        assertThat(formatEvent(new QueryEvent.Tentative(0, Timestamps.SECOND, Batch.EMPTY, missing)))
                .isEqualTo("{\"type\":\"tentative\"," + spanJson + ",\"rows\":[]," + missingJson);
        assertThat(formatEvent(new QueryEvent.Undo(0, Timestamps.SECOND)))
                .isEqualTo("{\"type\":\"undo\"," + spanJson + "}");
    }

    @Test
    void writesTheRowIndexesOfEachVersion() throws IOException {
        Batch shared = createRow("b", 1.0);
        List<QueryEvent.Version> versions = Stream.of("c", "a")
                .map(name -> new QueryEvent.Version(
                        Batch.concatenate(List.of(shared, createRow(name, 2.0))),
                        List.of(new MissingInput(MissingInput.Cause.ABSENT, "t", "r-" + name, List.of("1"), "", 0))))
                .toList();
        JsonNode event =
                Json.MAPPER.readTree(formatEvent(QueryEvent.Tentative.ofVersions(0, Timestamps.SECOND, versions)));
        assertThat(event.path("rows").findValuesAsText("name")).containsExactly("a", "b", "c");
        assertThat(event.path("missing").findValuesAsText("region")).containsExactly("r-a", "r-c");
        assertThat(event.path("versions").findValues("row_indexes")).hasToString("[[1,2], [0,1]]");
        assertThat(event.path("versions").findValuesAsText("region")).containsExactly("r-c", "r-a");
    }

    @Test
    void theIdDependsOnTheKeyColumnsOnly() {
        assertThat(EventJsonWriter.computeRowIds(QUERY, createRow("a", 1.0)))
                .isEqualTo(EventJsonWriter.computeRowIds(QUERY, createRow("a", null)))
                .isNotEqualTo(EventJsonWriter.computeRowIds(QUERY, createRow("b", 1.0)));
    }

    private static Batch createRow(String name, Double snr) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, 1);
        builder.getColumn(0).appendString(name);
        Values.appendConverted(builder.getColumn(1), snr);
        builder.endRow(250 * Timestamps.MILLISECOND);
        return builder.build();
    }

    private static String formatEvent(QueryEvent event) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
            new EventJsonWriter(generator, () -> QUERY).writeEvent(event);
        }
        return text.toString();
    }
}
