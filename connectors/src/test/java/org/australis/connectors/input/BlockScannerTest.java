package org.australis.connectors.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockScannerTest {
    private static final TableDefinition TABLE =
            ((Statement.CreateTable) StatementParser.parseScript("""
            CREATE TABLE t (name VARCHAR, ts TIMESTAMP(3), id INT NOT NULL, site INT, snr DOUBLE, total BIGINT NOT NULL,
                            price DECIMAL(6, 2)) WITH (stream_column = 'id', site_column = 'site', null = 'NA', comment = '#')
            """).getFirst()).definition();
    private static final InputLayout LAYOUT = InputLayout.fromOptions(TABLE, Map.of());
    private static final StreamDescription STREAM = new StreamDescription("7", "3", "r01", 0);
    private static final StreamAssigner ASSIGNER = new StreamAssigner(TABLE, List.of(STREAM), STREAM, "is unknown");
    private static final List<String> NAMES = List.of("name", "ts", "id", "site", "unused", "snr", "total", "price");
    private static final List<String> PLAIN_FIELDS =
            List.of("a", "2027-01-01T00:00:01.5Z", "7", "3", "x", "-1.25", "-12", "3.5");

    /** {@code ~} stands for a byte that is not UTF-8. */
    private static final List<String> UNUSUAL_FIELDS = List.of(
            "",
            " ",
            "NA",
            "\"NA\"",
            "\"\"",
            " 7\t",
            "\"3\"",
            "\" 3 \"",
            " \"3\"",
            "\"3\" ",
            "8",
            "-0",
            "+7",
            "7.0",
            "1e2",
            "0.12345678901234567",
            "2147483648",
            "-9223372036854775808",
            "nan",
            "-",
            ".",
            "1.2.3",
            "#7",
            " #7",
            "\uFEFF7",
            "é",
            "~",
            "7~",
            "\uFFFD",
            "\u20037",
            "a,b",
            "\"a,b\"",
            "\"a\"\"b\"",
            "a\"b\"",
            "\"a\"b",
            "5\" dish",
            "2027-01-02",
            "1969-01-01",
            "2027-02-30 00:00:00",
            "2027-01-01 00:00:00.0001");

    /** Lines that end in a lone CR never form a block, so they take the general path. */
    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n"})
    void everyFieldGivesTheRowsAndRejectionsOfTheGeneralPath(String terminator) throws Exception {
        for (String text : UNUSUAL_FIELDS) {
            for (int index = 0; index < NAMES.size(); index++) {
                List<String> fields = new ArrayList<>(PLAIN_FIELDS);
                fields.set(index, text);
                List<String> lines = new ArrayList<>(
                        Collections.nCopies(2 * LineReader.MIN_BLOCK_LINE_COUNT, String.join(",", PLAIN_FIELDS)));
                lines.addFirst(String.join(",", NAMES));
                lines.add(3, String.join(",", fields));

                assertThat(readFiles(LAYOUT, List.of(lines), terminator))
                        .as("%s", fields)
                        .isEqualTo(readFiles(LAYOUT, List.of(lines), "\r"));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"json", "whitespace", "set"})
    void otherLayoutsGiveTheRowsAndRejectionsOfTheGeneralPath(String kind) throws Exception {
        InputLayout layout = InputLayout.fromOptions(
                TABLE,
                kind.equals("set")
                        ? Map.of(
                                "set",
                                "ts = TO_TIMESTAMP(ts), site = CAST(id AS INT) - 4, total = CAST(total AS BIGINT) * 2, name = filename || unused")
                        : Map.of());
        List<String> texts = new ArrayList<>(UNUSUAL_FIELDS);
        texts.addAll(List.of(
                "null", "true", "[1]", "{}", "07", "NaN", "\"~\"", "\"\\u00e9\"", "7} {", "7,\"snr\":7", "7\f7"));
        List<List<String>> files = new ArrayList<>();
        for (String text : texts) {
            for (int index = 0; index < NAMES.size(); index++) {
                List<String> lines = new ArrayList<>(
                        Collections.nCopies(2 * LineReader.MIN_BLOCK_LINE_COUNT, formatLine(kind, 0, "\"a\"")));
                lines.add(3, formatLine(kind, index, text));
                if (!kind.equals("json")) {
                    lines.addFirst(String.join(kind.equals("set") ? "," : " ", NAMES));
                }
                files.add(lines);
            }
        }
        assertThat(readFiles(layout, files, "\n"))
                .hasSizeGreaterThan(files.size() * LineReader.MIN_BLOCK_LINE_COUNT)
                .isEqualTo(readFiles(layout, files, "\r"));
    }

    private static String formatLine(String kind, int replacedIndex, String text) {
        List<String> fields = new ArrayList<>(PLAIN_FIELDS);
        fields.replaceAll(field -> kind.equals("json") ? '"' + field + '"' : field);
        fields.set(replacedIndex, text);
        return switch (kind) {
            case "json" ->
                IntStream.range(0, fields.size())
                        .mapToObj(index -> '"' + NAMES.get(index) + "\": " + fields.get(index))
                        .collect(Collectors.joining(", ", "{", "}"));
            case "set" -> String.join(",", fields);
            default -> "  " + String.join(" \t", fields) + " ";
        };
    }

    @Test
    void plainAndQuotedLinesNeedNoGeneralPath() {
        byte[] line = "\"é,b\",2027-01-01 00:00:00,,3,x,NA,5,\"1.5\"\r\n".getBytes(StandardCharsets.UTF_8);

        DelimitedScanner scanner = new DelimitedScanner(new DelimitedFormat(Delimiter.parseOption(","), NAMES), LAYOUT);
        ColumnSources sources = new ColumnSources(
                Input.fromStandardInput(InputStream.nullInputStream()),
                new ConversionRules(TABLE, LAYOUT, ASSIGNER, new TextExpressions()),
                new FieldNames(NAMES),
                false);
        Batch rows = new RowAssembler(sources, 1)
                .assembleRows(assembler ->
                        scanner.scanLines(new LineBlock(line, new int[] {0, line.length}, _ -> 1), assembler));

        assertThat(formatRow(rows, 0)).isEqualTo("é,b|2027-01-01T00:00:00Z|7|3|null|5|1.50");
    }

    /** The scanner may give up on a line, but must neither accept an invalid one nor read a value differently. */
    @Test
    void mutatedJsonGivesTheRowsAndRejectionsOfTheGeneralPath() {
        String line = """
                {"name": "aé\\u00e9\\n\\"\\ud83d\\ude00 0123456789", "ts":"2027-01-01 00:00:01", "i\\u0064":7,"site":null,\
                "other":[1.5e-3,{"k":[true,"\\\\",{}]},[],NaN],"snr":-0.25E+2,"total":10,"price":"3.5"}""";
        ConversionRules rules = new ConversionRules(TABLE, LAYOUT, ASSIGNER, new TextExpressions());
        JsonLinesFormat format = new JsonLinesFormat(TABLE, LAYOUT, line, List.of());
        RecordConverter converter =
                new RecordConverter(Input.fromStandardInput(InputStream.nullInputStream()), rules, format);
        JsonScanner scanner = new JsonScanner(format, LAYOUT);
        String alphabet = "\"\\{}[],:.-+eEu0n19 \t\r\n\f\u007fé/";
        Random random = new Random(1);
        int scannedCount = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            StringBuilder mutated = new StringBuilder(line);
            for (int count = 1 + random.nextInt(2); count > 0; count--) {
                int index = random.nextInt(mutated.length());
                int letter = random.nextInt(alphabet.length());
                mutated.replace(
                        index, index + random.nextInt(3), alphabet.substring(letter, letter + random.nextInt(2)));
            }
            LineBlock block = LineBlock.joinLines(
                    Stream.of(line, mutated.toString())
                            .map(text -> text.getBytes(StandardCharsets.UTF_8))
                            .toList(),
                    index -> index);
            Batch rows = new RowAssembler(
                            new ColumnSources(
                                    Input.fromStandardInput(InputStream.nullInputStream()),
                                    rules,
                                    format.getFieldNames(),
                                    false),
                            2)
                    .assembleRows(assembler -> scanner.scanLines(block, assembler));
            if (rows != null) {
                scannedCount++;
                RowChunk expected = converter.convertRecords(block);
                assertThat(expected.getRejections()).as("%s", mutated).isEmpty();
                assertThat(formatRow(rows, 1)).as("%s", mutated).isEqualTo(formatRow(expected.getRows(), 1));
            }
        }
        assertThat(scannedCount).isGreaterThan(2000);
    }

    private static Input createInput(List<String> lines, String terminator) {
        byte[] bytes = (String.join(terminator, lines) + terminator).getBytes(StandardCharsets.UTF_8);
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = bytes[index] == '~' ? (byte) 0xFF : bytes[index];
        }
        return Input.fromStandardInput(new ByteArrayInputStream(bytes));
    }

    private static List<String> readFiles(InputLayout layout, List<List<String>> files, String terminator)
            throws InterruptedException {
        List<String> results = new ArrayList<>();
        try (InputReader reader = new InputReader(
                TABLE,
                layout,
                files.stream().map(lines -> createInput(lines, terminator)).toList(),
                _ -> ASSIGNER)) {
            for (RowChunk chunk; (chunk = reader.pollChunk(Long.MAX_VALUE)) != null; ) {
                chunk.getRejections().forEach(rejection -> results.add(rejection + rejection.text()));
                for (int row = 0; row < chunk.getRows().rowCount(); row++) {
                    Rejection source = chunk.createRejection(row, "ts", "late");
                    results.add(source.line() + " " + source.text() + " " + formatRow(chunk.getRows(), row));
                }
            }
        }
        return results.stream().sorted().toList();
    }

    private static String formatRow(Batch rows, int row) {
        return IntStream.range(0, TABLE.schema().size())
                .mapToObj(column -> Values.formatText(
                        rows.getColumn(column), row, TABLE.schema().getType(column)))
                .collect(Collectors.joining("|"));
    }
}
