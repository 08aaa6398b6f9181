package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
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

    private static String formatField(String field) throws IOException {
        StringWriter output = new StringWriter();
        CsvWriter writer = new CsvWriter(output);
        writer.writeRecord(List.of(field));
        writer.flush();
        return output.toString().strip();
    }
}
