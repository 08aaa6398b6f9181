package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvWriterTest {
    @ParameterizedTest
    @ValueSource(strings = {"=1+1", "+1+1", "-A3*2", "-A3", "-2-3", "@A1"})
    void formulaStaysText(String field) throws IOException {
        assertThat(formatField(field)).isEqualTo("'" + field);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-2.0", "-1.0E-5", "+1e+5", "-Infinity", "-00:12:34", "+12d34m56s", "-", "a+b"})
    void numberOrCoordinateIsUnchanged(String field) throws IOException {
        assertThat(formatField(field)).isEqualTo(field);
    }

    @ParameterizedTest
    @ValueSource(strings = {" ", " a ", "FRB 121102  ", "\ta", " \"a\",b"})
    void textWithSurroundingWhitespaceIsQuoted(String field) throws IOException {
        assertThat(formatField(field)).isEqualTo('"' + field.replace("\"", "\"\"") + '"');
    }

    @Test
    void typedValuesAreWrittenLikeTheirText() throws IOException {
        Schema schema = ((Statement.CreateTable)
                        StatementParser.parseScript("""
                        CREATE TABLE t (ts TIMESTAMP, i INT, l BIGINT, d DOUBLE, r REAL, m DECIMAL(9, 2), b BOOLEAN, s VARCHAR)
                        """).getFirst())
                .definition()
                .schema();
        BatchBuilder builder = new BatchBuilder(schema, 3);
        for (String row : List.of(
                "2027-01-01|-7|-9223372036854775808|-1e-5|-inf|-0.5|t|=1,é",
                "2027-01-01 00:00:00.5|0|1|nan|1e20|3|f|-",
                "2027-01-02")) {
            String[] fields = row.split("\\|", -1);
            for (int column = 0; column < schema.size(); column++) {
                if (column < fields.length) {
                    Values.appendText(builder.getColumn(column), schema.getType(column), fields[column]);
                } else {
                    builder.getColumn(column).appendNull();
                }
            }
            builder.endRow(0);
        }
        Batch rows = builder.build();
        StringWriter expected = new StringWriter();
        CsvWriter writer = new CsvWriter(expected);
        for (int row = 0; row < rows.rowCount(); row++) {
            writer.writeRecord(CsvWriter.formatRow(schema, rows, row));
        }
        writer.flush();
        assertThat(CsvWriter.encodeRows(schema, List.of(rows, rows)))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo(expected.toString().repeat(2));
    }

    private static String formatField(String field) throws IOException {
        StringWriter output = new StringWriter();
        CsvWriter writer = new CsvWriter(output);
        writer.writeRecord(List.of(field));
        writer.flush();
        return output.toString().strip();
    }
}
