package org.australis.connectors.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the records of a followed file, a pipe and datagrams end. */
@Timeout(30)
class UnboundedInputTest {
    private static final TableDefinition TABLE = ((Statement.CreateTable)
                    StatementParser.parseScript("CREATE TABLE t (ts TIMESTAMP(3), n INT) WITH (set = 'n = n / 10')")
                            .getFirst())
            .definition();

    @TempDir
    Path directory;

    @Test
    void aLossEndsAnIndentedObject() throws InterruptedException {
        String object = "{\n\"ts\":\"2027-01-02\",\n\"n\":10\n}\n";
        Input input = Input.fromStandardInput(createStream(
                        object,
                        "{\n\"ts\":\"2027-01-02\",\n",
                        Input.LOSS_PREFIX + "cause\r" + Input.FRAGMENT_PREFIX,
                        "}\n",
                        object))
                .withFraming(Input.Framing.PIPE);
        assertThat(readValues(input))
                .containsExactly("1", "rejected line 5", "rejected line 7", "rejected line 8", "1");
    }

    @Test
    void aPipeMayEndAfterALoss() throws InterruptedException {
        Input input = Input.fromStandardInput(
                        createStream("ts,n\n2027-01-01,10\n", Input.LOSS_PREFIX + "cause\r" + Input.FRAGMENT_PREFIX))
                .withFraming(Input.Framing.PIPE);
        assertThat(readValues(input)).containsExactly("1", "rejected line 3");
    }

    @Test
    void theEndOfAWriterIsNoPartOfABlockOfObjects() throws InterruptedException {
        String object = "{\"ts\": \"2027-01-01\", \"n\": 10}";
        String lines = (object + "\n").repeat(100);
        String text = lines + Input.WRITER_END + lines + object + Input.WRITER_END + lines;
        Input input = Input.fromStandardInput(createStream(text)).withFraming(Input.Framing.FOLLOWED);
        assertThat(readValues(input)).hasSize(301).containsOnly("1");
    }

    /** In the second text, whitespace would split the first line into one field per column. */
    @ParameterizedTest
    @ValueSource(strings = {"a\nb", "line one\r\n\r\nline two", "\n"})
    void theFirstRowWithoutAHeaderMayHaveALineBreak(String note) throws InterruptedException {
        for (Input.Framing framing : Input.Framing.values()) {
            for (String delimiter : List.of(",", ";", "\t")) {
                String rows = "2027-01-01 00:00:01,\"" + note + "\",10\n2027-01-01 00:00:02,c,20\n";
                Input input = Input.fromStandardInput(createStream(rows.replace(",", delimiter)))
                        .withFraming(framing);
                assertThat(readValues(input, Map.of("columns", "ts,note,n"))).containsExactly("1", "2");
            }
        }
    }

    @Test
    void aLaterReaderGetsTheDelimiterFromAFirstRowWithALineBreak() throws InterruptedException {
        Map<String, String> options = Map.of("columns", "note,ts,n");
        Input first = Input.fromStandardInput(createStream("\"a\nb\";2027-01-01;10\n"));
        TextPosition position = readChunks(first, options).getLast().getEndPosition();
        Input rest = new Input(
                "rest",
                "-",
                (input, context) -> context.readText(input, createStream("c;2027-01-01;20\n"), position, end -> end),
                Input.Framing.FOLLOWED);
        assertThat(readValues(rest, options)).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"c", "\"c\"", "6\""})
    void aTitleWithAnOpenQuoteIsOneBadRow(String note) throws InterruptedException {
        String text = "field \"M31\n2027-01-01,10,b\n2027-01-01,20," + note + "\n";
        Input input = Input.fromStandardInput(createStream(text)).withFraming(Input.Framing.FILE);
        assertThat(readValues(input, Map.of("columns", "ts,n,note"))).containsExactly("rejected line 1", "1", "2");
    }

    @Test
    void anOpenQuoteEndsWithItsDatagram() throws InterruptedException {
        Input input = Input.fromStandardInput(createStream(
                        "ts,n\n", "2027-01-01,\"10\n" + Input.WRITER_END, "2027-01-01,20\n2027-01-01,\"30\n"))
                .withFraming(Input.Framing.SOCKET);
        assertThat(readValues(input)).containsExactly("rejected line 2", "2", "rejected line 4");
    }

    @Test
    void convertedRowsAreNotConvertedAgain() throws Exception {
        long[] times = {Timestamps.SECOND};
        Batch rows =
                new Batch(1, times, new Column[] {new Column.Longs(times, null), new Column.Ints(new int[] {50}, null)
                });
        String line = ConvertedRows.formatRow(TABLE.schema(), rows, 0);
        assertThat(readValues(Input.fromStandardInput(createStream(line)))).containsExactly("50");
        Path releasedFile =
                Files.writeString(directory.resolve("t.abandoned.jsonl"), ConvertedRows.removeVersion(line));
        assertThat(readValues(Input.fromFile(releasedFile))).containsExactly("50");
    }

    @Test
    void aLogLineAndAMarkerMayPrecedeTheFirstObjectOfAConnection() {
        Input input = Input.fromStandardInput(
                        createStream("[WARN] x\n#end 2027-01-01T00:00:00Z\n", "{\"ts\":\"2027-01-02\",\"n\":20}\n"))
                .withFraming(Input.Framing.SOCKET);
        assertThat(assertDoesNotThrow(() -> readValues(input, Map.of("marker", "#end"))))
                .containsExactly("rejected line 1", "2");
    }

    @Test
    void aLogLineMayPrecedeTheFirstObjectOfAConnection() throws InterruptedException {
        Input input = Input.fromStandardInput(
                        createStream("[WARN] x\n", "{\"ts\":\"2027-01-02\",\"n\":20}\n#end 2027-01-03T00:00:00Z\n"))
                .withFraming(Input.Framing.SOCKET);
        assertThat(readValues(input, Map.of("marker", "#end"))).containsExactly("rejected line 1", "2");
    }

    @Test
    void aLogLineMayPrecedeAnIndentedObjectOfAConnection() throws InterruptedException {
        Input input = Input.fromStandardInput(createStream(
                        "[WARN] x\n{\n\"ts\":\"2027-01-02\",\"n\":10\n}\n", "{\"ts\":\"2027-01-02\",\"n\":20}\n"))
                .withFraming(Input.Framing.SOCKET);
        assertThat(readValues(input)).containsExactly("rejected line 1", "1", "2");
    }

    /** Each read returns one line, so each record ends a chunk. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "title\r\nts,n\r\n2027-01-01,10\r\n2027-01-01,x\r\nn;ts\r\n20;2027-01-01\r\n\"30\r\n\";2027-01-01\r\ny;2027-01-01\r\n",
                "# ts n\nEND\n2027-01-01 10\nEND\n2027-01-01 \"x\n2027-01-01 20\nEND\n2027-01-01 y\n",
                "{\n\"ts\":\"2027-01-02\",\"n\":10\n}\n{\n\"ts\":\"2027-01-02\",\"n\":20\n}\nx\n{\"ts\":\"2027-01-02\",\"n\":30}\n"
            })
    void aReaderThatContinuesAtAnyPositionYieldsTheRemainingRecords(String text) throws InterruptedException {
        List<RowChunk> chunks = readChunks(createInputFrom(text, TextPosition.START), Map.of("marker", "END"));
        assertThat(chunks).hasSizeGreaterThan(3);
        for (int index = 0; index < chunks.size(); index++) {
            assertThat(readValues(createInputFrom(text, chunks.get(index).getEndPosition()), Map.of("marker", "END")))
                    .as("after chunk %d", index)
                    .isEqualTo(listValues(chunks.subList(index + 1, chunks.size())));
        }
    }

    private static Input createInputFrom(String text, TextPosition start) {
        return new Input(
                "input",
                "-",
                (input, context) -> context.readText(
                        input,
                        createStream(text.substring((int) start.offset()).split("(?<=\n)", -1)),
                        start,
                        end -> end),
                Input.Framing.PIPE);
    }

    private static List<String> readValues(Input input) throws InterruptedException {
        return readValues(input, Map.of());
    }

    private static List<String> readValues(Input input, Map<String, String> options) throws InterruptedException {
        return listValues(readChunks(input, options));
    }

    private static List<String> listValues(List<RowChunk> chunks) {
        List<String> values = new ArrayList<>();
        for (RowChunk chunk : chunks) {
            chunk.getRejections().forEach(rejection -> values.add("rejected line " + rejection.line()));
            for (int row = 0; row < chunk.getRows().rowCount(); row++) {
                values.add(String.valueOf(chunk.getRows().getInts(1)[row]));
            }
        }
        return values;
    }

    private static List<RowChunk> readChunks(Input input, Map<String, String> options) throws InterruptedException {
        List<RowChunk> chunks = new ArrayList<>();
        try (InputReader reader = new InputReader(
                TABLE,
                InputLayout.fromOptions(TABLE, options),
                List.of(input),
                _ -> StreamAssigner.createEmpty(TABLE))) {
            for (RowChunk chunk; (chunk = reader.pollChunk(Long.MAX_VALUE)) != null; ) {
                chunks.add(chunk);
            }
        }
        return chunks;
    }

    /** Each read returns one of {@code parts}. */
    private static InputStream createStream(String... parts) {
        return new SequenceInputStream(Collections.enumeration(Arrays.stream(parts)
                .map(part -> new ByteArrayInputStream(part.getBytes(StandardCharsets.UTF_8)))
                .toList()));
    }
}
