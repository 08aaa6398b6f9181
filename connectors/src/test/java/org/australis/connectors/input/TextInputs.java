package org.australis.connectors.input;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;

/** Reads text as the input of a table, and continues after bad rows. */
final class TextInputs {
    private TextInputs() {}

    /** Returns, for each chunk, its rows as values separated by | and then its rejections as "rejected: cause". */
    static List<String> readText(String createTable, Map<String, String> options, String text)
            throws InterruptedException {
        return readInput(
                createTable,
                options,
                Input.fromStandardInput(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8))));
    }

    static List<String> readInput(String createTable, Map<String, String> options, Input input)
            throws InterruptedException {
        TableDefinition table = parseTable(createTable);
        StreamDescription stream = new StreamDescription("7", "3", "r01", Long.MIN_VALUE);
        StreamAssigner assigner = new StreamAssigner(table, List.of(stream), stream, "is unknown");

        List<String> results = new ArrayList<>();
        try (InputReader reader =
                new InputReader(table, InputLayout.fromOptions(table, options), List.of(input), _ -> assigner)) {
            for (RowChunk chunk; (chunk = reader.pollChunk(Long.MAX_VALUE)) != null; ) {
                results.addAll(formatChunk(table, chunk));
            }
        }
        return results;
    }

    static TableDefinition parseTable(String createTable) {
        return ((Statement.CreateTable) StatementParser.parseScript(createTable).getFirst()).definition();
    }

    static List<String> formatChunk(TableDefinition table, RowChunk chunk) {
        return Stream.concat(
                        IntStream.range(0, chunk.getRows().rowCount()).mapToObj(row -> formatRow(table, chunk, row)),
                        chunk.getRejections().stream().map(rejection -> "rejected: " + rejection.cause()))
                .toList();
    }

    private static String formatRow(TableDefinition table, RowChunk chunk, int row) {
        return IntStream.range(0, table.schema().size())
                .mapToObj(column -> Values.formatText(
                        chunk.getRows().getColumn(column), row, table.schema().getType(column)))
                .collect(Collectors.joining("|"));
    }
}
