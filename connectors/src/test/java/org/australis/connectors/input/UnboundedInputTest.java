package org.australis.connectors.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.IOException;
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
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void aFollowedFileThatIsRewrittenToALargerSizeFails() throws IOException {
        Path file = Files.writeString(directory.resolve("input.csv"), "1\n");
        try (InputStream stream = new GrowingFileStream(file, new FileInputStream(file.toFile()))) {
            assertThat(readText(stream)).isEqualTo("1\n");
            Files.writeString(file, "2\n3\n");
            assertThatThrownBy(() -> readText(stream)).hasMessageContaining("was truncated or replaced");
        }
    }

    @Test
    void anOpenQuoteEndsWithItsDatagram() throws InterruptedException {
        Input input = Input.fromStandardInput(createStream("ts,n\n", "2027-01-01,\"10\n", "2027-01-01,20\n"))
                .withFraming(Input.Framing.DATAGRAMS);
        assertThat(readValues(input)).containsExactly("rejected line 2", "2");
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
    @ExpectedToFail(value = "N721", withExceptions = AssertionError.class)
    void aLogLineAndAMarkerMayPrecedeTheFirstObjectOfAConnection() {
        Input input = Input.fromStandardInput(
                        createStream("[WARN] x\n#end 2027-01-01T00:00:00Z\n", "{\"ts\":\"2027-01-02\",\"n\":20}\n"))
                .withFraming(Input.Framing.PIPE);
        assertThat(assertDoesNotThrow(() -> readValues(input, Map.of("marker", "#end"))))
                .containsExactly("rejected line 1", "2");
    }

    @Test
    void aLogLineMayPrecedeTheFirstObjectOfAConnection() throws InterruptedException {
        Input input = Input.fromStandardInput(
                        createStream("[WARN] x\n", "{\"ts\":\"2027-01-02\",\"n\":20}\n#end 2027-01-03T00:00:00Z\n"))
                .withFraming(Input.Framing.PIPE);
        assertThat(readValues(input, Map.of("marker", "#end"))).containsExactly("rejected line 1", "2");
    }

    private static List<String> readValues(Input input) throws InterruptedException {
        return readValues(input, Map.of());
    }

    private static List<String> readValues(Input input, Map<String, String> options) throws InterruptedException {
        List<String> values = new ArrayList<>();
        try (InputReader reader = new InputReader(
                TABLE,
                InputLayout.fromOptions(TABLE, options),
                List.of(input),
                _ -> StreamAssigner.createEmpty(TABLE))) {
            for (RowChunk chunk; (chunk = reader.pollChunk(Long.MAX_VALUE)) != null; ) {
                chunk.getRejections().forEach(rejection -> values.add("rejected line " + rejection.line()));
                for (int row = 0; row < chunk.getRows().rowCount(); row++) {
                    values.add(String.valueOf(chunk.getRows().getInts(1)[row]));
                }
            }
        }
        return values;
    }

    /** Each read returns one of {@code parts}. */
    private static InputStream createStream(String... parts) {
        return new SequenceInputStream(Collections.enumeration(Arrays.stream(parts)
                .map(part -> new ByteArrayInputStream(part.getBytes(StandardCharsets.UTF_8)))
                .toList()));
    }

    private static String readText(InputStream stream) throws IOException {
        byte[] buffer = new byte[100];
        return new String(buffer, 0, stream.read(buffer, 0, buffer.length), StandardCharsets.UTF_8);
    }
}
