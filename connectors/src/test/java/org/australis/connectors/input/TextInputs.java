package org.australis.connectors.input;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
        TableDefinition table = ((Statement.CreateTable)
                        StatementParser.parseScript(createTable).getFirst())
                .definition();
        StreamDescription stream = new StreamDescription("7", "3", "r01", Long.MIN_VALUE);
        StreamAssigner assigner = new StreamAssigner(table, List.of(stream), stream, "is unknown");
        Input input = Input.fromStandardInput(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
        List<String> results = new ArrayList<>();
        try (InputReader reader =
                new InputReader(table, InputLayout.fromOptions(table, options), List.of(input), _ -> assigner)) {
            for (RowChunk chunk; (chunk = reader.pollChunk(Long.MAX_VALUE)) != null; ) {
                for (int row = 0; row < chunk.getRows().rowCount(); row++) {
                    results.add(formatRow(table, chunk, row));
                }
                chunk.getRejections().forEach(rejection -> results.add("rejected: " + rejection.cause()));
            }
        }
        return results;
    }

    private static String formatRow(TableDefinition table, RowChunk chunk, int row) {
        return IntStream.range(0, table.schema().size())
                .mapToObj(column -> Values.formatText(
                        chunk.getRows().getColumn(column), row, table.schema().getType(column)))
                .collect(Collectors.joining("|"));
    }
}
