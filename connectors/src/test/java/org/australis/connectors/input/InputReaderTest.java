package org.australis.connectors.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class InputReaderTest {
    private static final TableDefinition TABLE = parseTable("(ts TIMESTAMP(6), source_name VARCHAR, snr DOUBLE)");
    private static final List<String> EXPECTED_ROWS =
            List.of("2027-01-02T00:00:00Z|a b|1.5", "2027-01-01T00:00:00Z|null|-2.0");
    private static final String HEADER = "ts,source_name,snr\n";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ts,source_name,snr\n2027-01-02,a b,1.5\n2027-01-01,,-2\n",
                "\uFEFFTS;Source Name;SNR\r\n2027-01-02;a b;1.5\r\n2027-01-01;;-2",
                "ts\tsource_name\tsnr\r2027/01/02 00:00\ta b\t1.5\r2027.1.1\t\t-2\r",
                "snr|extra|source-name|ts\n1.5|x|a b|2027-01-02T01:00:00+01:00\n-2|||2027-01-01\n",
                "sep=,\nDetections by ts,,\n\n,,\nts,source_name,snr\n\n2027-01-02,a b,1.5\n,,\n  \n2027-01-01,,-2\n,,\n",
                "\"ts\",\"source_name\",\"snr\"\n\"2027-01-02\",\"a b\",\"1.5\"\n\"2027-01-01\",\"\",\"-2\"\n",
                "\"ts\"\t\"source_name\"\t\"snr\"\n\"2027-01-02\"\t\"a b\"\t1.5\n\"2027-01-01\"\t\t-2\n",
                "ts , source_name , snr,,\n2027-01-02 , \"a b\" , 1.5,,\n2027-01-01, , -2\n",
                "ts,source_name,snr\n2027-01-02,a b,1.5\n\uFEFFts,source_name,snr\n2027-01-01,,-2\n",
                "# ts,source_name,snr\n2027-01-02,a b,1.5\n2027-01-01,,-2\n",
                "# fields: ts source_name snr\nts,source_name,snr\n2027-01-02,a b,1.5\n2027-01-01,,-2\n",
                "{\"ts\":\"2027-01-02\",\"source_name\":\"a b\",\"snr\":1.5,\"extra\":[{}]}\r\n\r\n{\"SNR\":\"-2\",\"ts\":\"2027-01-01\"}"
            })
    void equivalentFilesGiveTheSameRows(String text) throws Exception {
        assertThat(readRows(TABLE, Map.of(), text)).isEqualTo(EXPECTED_ROWS);
    }

    static Stream<Arguments> listBadFiles() {
        return Stream.of(
                Arguments.of(
                        HEADER + "2027-01-01,a,1\n\n2027-01-01,a,x\n",
                        "line 4, column 'snr': 'x' is not a valid DOUBLE"),
                Arguments.of(HEADER + "01/02/2027,a,1\n", "line 2, column 'ts': '01/02/2027' is not a valid TIMESTAMP"),
                Arguments.of(HEADER + ",a,1\n", "line 2, column 'ts': the value is missing"),
                Arguments.of(
                        HEADER + "2027-01-01,a,1,5\n", "line 2: the row has 4 fields separated by ','; expected 3"),
                Arguments.of(HEADER + "2027-01-01,a\n", "line 2: the row has 2 fields"),
                Arguments.of(
                        HEADER + "2027-01-01,\"a,1\n2027-01-01,b,1\n", "line 2: a quoted field has no closing quote"),
                Arguments.of(
                        HEADER + "2027-01-01,\"a\nb\",1\n2027-01-01,\"a\"b,1\n",
                        "line 4: field 2 has malformed quoting"),
                Arguments.of(HEADER + "x".repeat(2 << 20), "line 2: the line is longer than 1048576 bytes"),
                Arguments.of(
                        "ts;source_name;snr\n2027-01-01;a;1,5\n", "line 2, column 'snr': '1,5' is not a valid DOUBLE"),
                Arguments.of(
                        "title\nts,source_name,sn\n2027-01-01,a,1\n",
                        "line 2: the header has no field for column 'snr'"),
                Arguments.of("[\n[\"2027-01-01\"]\n]", "line 1: the file is a JSON array"),
                Arguments.of("ts,source_name,snr,SNR\n", "several fields are named 'snr'"),
                Arguments.of("2027-01-01,a,1\n", "line 1: expected a JSON object, or a header"),
                Arguments.of("2027-01-01,a,1\n" + HEADER, "line 1: a row of data is above the header"),
                Arguments.of(
                        "{\"ts\":\"2027-01-01\",\"source_name\":\"a\",\"sn\":1}",
                        "line 1: the object lacks 'snr' and has the unknown key 'sn'"),
                Arguments.of(
                        "{\"ts\":\"2027-01-01\",\"snr\":1,\"snr\":2}", "line 1: the object has the key 'snr' twice"),
                Arguments.of(
                        "{\"ts\":\"2027-01-01\"}{\"ts\":\"2027-01-01\"}", "line 1: expected one JSON object per line"),
                Arguments.of(
                        "{\"ts\":\"2027-01-01\",\"snr\":[1]}", "line 1, column 'snr': '[1]' is not a valid DOUBLE"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("listBadFiles")
    void errorsNameTheFileLineColumnAndCause(String text, String expectedMessage) {
        assertThatThrownBy(() -> readRows(TABLE, Map.of(), text))
                .isInstanceOf(AustralisException.class)
                .hasMessageStartingWith(directory.resolve("input.txt").toString())
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "UTF-16LE", "ISO-8859-1"})
    void otherEncodingsAreRefused(String charset) throws Exception {
        Path file = Files.write(
                directory.resolve("input.txt"), (HEADER + "2027-01-01,\u00e9,1\n").getBytes(Charset.forName(charset)));
        assertThatThrownBy(() -> readFile(TABLE, Map.of(), file)).hasMessageContaining("not valid UTF-8");
    }

    @Test
    void lineHasAtMostOneMebibyte() throws Exception {
        String name = "x".repeat((1 << 20) - "2027-01-01,,1".length());

        assertThat(readRows(TABLE, Map.of(), HEADER + "2027-01-01," + name + ",1\n"))
                .containsExactly("2027-01-01T00:00:00Z|" + name + "|1.0");
        assertThatThrownBy(() -> readRows(TABLE, Map.of(), HEADER + "2027-01-01,x" + name + ",1\n"))
                .hasMessageContaining("line 2: the line is longer than 1048576 bytes");
    }

    @Test
    void atMost100TitleLinesPrecedeTheHeader() throws Exception {
        String text = "title\n".repeat(100) + HEADER + "2027-01-01,a,1\n";

        assertThat(readRows(TABLE, Map.of(), text)).containsExactly("2027-01-01T00:00:00Z|a|1.0");
        assertThatThrownBy(() -> readRows(TABLE, Map.of(), "title\n" + text)).hasMessageContaining("header");
    }

    @Test
    void quotedEmptyFieldBelowAnUnquotedHeaderIsAnEmptyString() throws Exception {
        assertThat(readRows(TABLE, Map.of(), HEADER + "2027-01-01,\"\",\"\"\n2027-01-01,,2\n"))
                .containsExactly("2027-01-01T00:00:00Z||null", "2027-01-01T00:00:00Z|null|2.0");
    }

    @Test
    void eachHeaderOfConcatenatedFilesDeterminesItsEmptyStrings() throws Exception {
        String quotedHeader = HEADER.replaceAll("\\w+", "\"$0\"");
        String row = "2027-01-01,\"\",2\n";
        assertThat(readRows(TABLE, Map.of(), HEADER + row + quotedHeader + row + HEADER + row))
                .containsExactly(
                        "2027-01-01T00:00:00Z||2.0", "2027-01-01T00:00:00Z|null|2.0", "2027-01-01T00:00:00Z||2.0");
    }

    @Test
    void quotedFieldsKeepDelimitersQuotesAndLineBreaks() throws Exception {
        assertThat(readRows(
                        TABLE, Map.of(), HEADER + "2027-01-01,\" a,\"\"b\"\"\r\n\r\nc\",1\n2027-01-01,5\" dish,2\n"))
                .containsExactly("2027-01-01T00:00:00Z| a,\"b\"\n\nc|1.0", "2027-01-01T00:00:00Z|5\" dish|2.0");
    }

    @Test
    void commandOptionsOverrideAndExtendThoseOfTheTable() throws Exception {
        TableDefinition table = parseTable("(ts TIMESTAMP(6), source_name VARCHAR, snr DOUBLE)"
                + " WITH (delimiter = ';', columns = '_,mjd,snr', null = '*', set = 'ts = FROM_MJD(mjd)')");
        Map<String, String> overrides =
                Map.of("delimiter", "whitespace", "comment", "//", "set", "source_name = filename");
        assertThat(readRows(table, overrides, "// a comment\n 7  58743.6291353253\t*\n// another\n8 40587.5 3\n"))
                .containsExactly("2019-09-17T15:05:57.292106Z|input.txt|null", "1970-01-01T12:00:00Z|input.txt|3.0");
        assertThatThrownBy(() -> readRows(table, overrides, "7 40587 1\n8 noon 1\n"))
                .hasMessageContaining("line 2, column 'ts'")
                .hasMessageContaining("'noon'");
    }

    @Test
    void setConvertsOtherSpellings() throws Exception {
        TableDefinition table =
                parseTable("(ts TIMESTAMP(6), peak TIMESTAMP(6), snr DOUBLE, beam INT) WITH (time_column = 'ts')");
        String assignments = "ts = REPLACE(ts, '/', '.'), snr = REPLACE(sigma, ',', '.'), beam = NULL,"
                + " peak = TIMESTAMP '2027-01-31 12:00:00' + CAST(seconds AS DOUBLE) * INTERVAL '1' SECOND";
        assertThat(readRows(table, Map.of("set", assignments), "ts;Sigma;seconds\n01/02/2027 12:00;13,36;0.25\n"))
                .containsExactly("2027-02-01T12:00:00Z|2027-01-31T12:00:00.250Z|13.36|null");
    }

    @Test
    void setReadsJsonNumbersWithAllTheirDigits() throws Exception {
        TableDefinition table = parseTable("(ts TIMESTAMP(9)) WITH (set = 'ts = FROM_MJD(mjd)')");
        assertThat(readRows(table, Map.of(), "{\"mjd\":40587.00000000000001}"))
                .containsExactly("1970-01-01T00:00:00.000000001Z");
    }

    @Test
    void streamsSupplyAndConstrainTheirRows() throws Exception {
        TableDefinition table = parseTable(
                "(ts TIMESTAMP(6), id INT NOT NULL, site INT) WITH (stream_column = 'id', site_column = 'site')");
        assertThat(readRows(table, Map.of(), "ts\n2027-01-01\n")).containsExactly("2027-01-01T00:00:00Z|7|3");
        assertThatThrownBy(() -> readRows(table, Map.of(), "ts,site\n2027-01-01,4\n"))
                .hasMessageContaining("column 'site': the row has site '4', but stream '7' has site '3'");
        assertThatThrownBy(() -> readRows(table, Map.of(), "ts,id\n2027-01-01,8\n"))
                .hasMessageContaining("column 'id': stream '8' is unknown");
        assertThatThrownBy(() -> readRows(table, Map.of(), "ts\n1969-01-01\n"))
                .hasMessageContaining("before the start of stream '7'");
    }

    @Test
    void skippedRowsOfEveryChunkAreListedInLineOrder() throws Exception {
        String text = IntStream.range(0, 30_000)
                .mapToObj(index -> "2027-01-01,a," + (index % 10_000 == 9_999 ? "x" : index) + "\r\n")
                .collect(Collectors.joining("", HEADER, ""));
        Path rejects = directory.resolve("rejects.jsonl");
        List<Batch> batches = new ArrayList<>();
        Input input = Input.fromStandardInput(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
        try (InputReader reader = openReader(TABLE, Map.of(), input);
                RejectionLog log = new RejectionLog(
                        RejectionLog.ErrorPolicy.SKIP, rejects, new PrintWriter(Writer.nullWriter()))) {
            reader.readAllRows(log, batches::add);
        }
        assertThat(Batch.concatenate(batches).rowCount()).isEqualTo(29_997);
        assertThat(Files.readAllLines(rejects).stream()
                        .map(line -> Json.decode(line.getBytes(StandardCharsets.UTF_8), Rejection.class)))
                .containsExactlyElementsOf(Stream.of(10_001, 20_001, 30_001)
                        .map(line -> new Rejection(
                                "standard input", line, "snr", "'x' is not a valid DOUBLE", "2027-01-01,a,x"))
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"-9999", "-9999.00", "-9.999000000000000000e+03", "\u22129999", "(9999)", "9999-"})
    void aNumericNullMarkerMatchesItsOtherSpellings(String spelling) throws Exception {
        String lines = ("2027-01-01," + spelling + "," + spelling + "\n2027-01-01,-99990,-9999.01\n").repeat(50);
        assertThat(readRows(TABLE, Map.of("null", "-9999"), HEADER + lines))
                .hasSize(100)
                .isEqualTo(readRows(TABLE, Map.of(), HEADER + "2027-01-01,,\n2027-01-01,-99990,-9999.01\n".repeat(50)));
    }

    @Test
    void aTitleMayPrecedeJsonLinesButADamagedObjectMayNot() throws Exception {
        String object = "{\"ts\": \"2027-01-02\", \"snr\": 1}\n";
        assertThat(readRows(TABLE, Map.of(), "// One night\n" + object)).hasSize(1);
        assertThatThrownBy(() -> readRows(TABLE, Map.of(), object.substring(9) + object))
                .hasMessageContaining("line 1");
    }

    private List<String> readRows(TableDefinition table, Map<String, String> options, String text) throws Exception {
        return readFile(table, options, Files.writeString(directory.resolve("input.txt"), text));
    }

    private static List<String> readFile(TableDefinition table, Map<String, String> options, Path file)
            throws Exception {
        List<String> rows = new ArrayList<>();
        try (InputReader reader = openReader(table, options, Input.fromFile(file));
                RejectionLog log =
                        new RejectionLog(RejectionLog.ErrorPolicy.FAIL, null, new PrintWriter(Writer.nullWriter()))) {
            reader.readAllRows(log, batch -> rows.addAll(formatRows(table, batch)));
        }
        return rows;
    }

    private static InputReader openReader(TableDefinition table, Map<String, String> options, Input input) {
        StreamDescription stream = new StreamDescription("7", "3", "r01", 0);
        StreamAssigner assigner = new StreamAssigner(table, List.of(stream), stream, "is unknown");
        return new InputReader(table, InputLayout.fromOptions(table, options), List.of(input), _ -> assigner);
    }

    private static List<String> formatRows(TableDefinition table, Batch rows) {
        return IntStream.range(0, rows.rowCount())
                .mapToObj(row -> IntStream.range(0, table.schema().size())
                        .mapToObj(column -> Values.formatText(
                                rows.getColumn(column), row, table.schema().getType(column)))
                        .collect(Collectors.joining("|")))
                .toList();
    }

    private static TableDefinition parseTable(String body) {
        return ((Statement.CreateTable)
                        StatementParser.parseScript("CREATE TABLE t " + body).getFirst())
                .definition();
    }
}
