package org.australis.connectors.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.australis.core.schema.TableDefinition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nested fields, keys that differ by letter case, indented objects, and binary framing. */
class JsonInputTest {
    private static final String TABLE = "CREATE TABLE t (ts TIMESTAMP(6), dm DOUBLE)";
    private static final String TIME = "2027-01-01T00:00:00Z|";

    /** {@code first} and {@code later} are the members after ts, of the first object and of those that follow it. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
dm = c.fit.dm ; "c": {"fit": {"dm": 1}}          ; "id": 7, "C": {"x": [1], "fit": {"DM": 2}} ; 2.0
dm = c.fit.dm ; "c": {"fit": {"dm": 1}}          ; "id": 7, "c": null                         ; null
dm = c.fit.dm ; "c": {"fit": {"dm": 1}}          ; "c.fit.dm": 2                              ; 2.0
dm = c.dm     ; "c": {"dm": 1}, "dm": 5          ; "dm": 5, "c": {"dm": 2}                    ; 2.0
dm = c.dm     ; "c": {"dm": 1}                   ; "c": {"md": 2}                             ; the object lacks 'c.dm' and has the unknown key 'c.md'
dm = c.dm     ; "c": {"dm": 1}                   ; "c": [{"dm": 2}]                           ; the object lacks 'c.dm' and has the unknown key 'c'
ts = ts       ; "DM": 84.5, "dm": 1              ; "dm": 2, "DM": 84.5                        ; 2.0
dm = DM       ; "dm": 84.5, "DM": 1              ; "DM": 2, "dm": 84.5                        ; 2.0
ts = ts       ; "dm": 1, "DM": 84.5              ; "DM": 84.5                                 ; the object lacks 'dm' and has the unknown key 'DM'
ts = ts       ; "dm": 1                          ; "Dm": 2, "DM": 84.5                        ; the keys 'Dm' and 'DM' both match the field 'dm'
""")
    void readsTheMatchingMember(String assignment, String first, String later, String expected) throws Exception {
        for (int rowCount : List.of(1, 100)) {
            List<String> results = TextInputs.readText(
                    TABLE,
                    Map.of("set", assignment),
                    formatObject(first) + formatObject(later).repeat(rowCount));
            assertThat(results).hasSize(rowCount + 1).startsWith(TIME + "1.0");
            assertThat(results.subList(1, results.size()))
                    .allMatch(result -> result.equals(TIME + expected) || result.startsWith("rejected: " + expected));
        }
    }

    @Test
    void keysThatDifferByCaseAreRefusedIfBothAreRead() throws Exception {
        assertThat(TextInputs.readText(TABLE, Map.of("set", "dm = dm - DM"), formatObject("\"dm\": 22, \"DM\": 84.5")))
                .singleElement()
                .asString()
                .contains("the keys 'dm' and 'DM' both match");
    }

    @Test
    void indentedObjectsAreRecords() throws Exception {
        String object = """
                {
                  "ts": "2027-01-01",
                  "note": "\\"} \\\\",
                  "history": [
                {
                    "dm": 7
                }
                  ],
                  "dm": 2
                }
                """;
        assertThat(TextInputs.readText(TABLE, Map.of(), object.repeat(100) + formatObject("\"dm\": 2")))
                .isEqualTo(Collections.nCopies(101, TIME + "2.0"));
        assertThatThrownBy(() -> TextInputs.readText(TABLE, Map.of(), object + "{\n  \"dm\": 2\n"))
                .hasMessageContaining("line 11: the indented object has no closing brace");
    }

    @Test
    void avroFileIsNamed() {
        assertThatThrownBy(() -> TextInputs.readText(TABLE, Map.of(), "Obj\1\4\24avro.codec\10null\n"))
                .hasMessageContaining("line 1: the file is Avro");
    }

    @Test
    void kafkaRecordMayHaveASchemaRegistryPrefix() {
        TableDefinition table = TextInputs.parseTable(TABLE);
        MessageConverter converter = MessageConverter.createFactory(
                        "hits",
                        table,
                        InputLayout.fromOptions(table, Map.of()),
                        StreamAssigner.createEmpty(table),
                        null)
                .apply(0);
        RowChunk chunk = converter
                .prepareConversion(
                        List.of(
                                "\0\0\0\0\n\2\4avro".getBytes(StandardCharsets.UTF_8),
                                ("\0\0\0\0\n" + formatObject("\"dm\": 2")).getBytes(StandardCharsets.UTF_8)),
                        new long[] {5, 6},
                        _ -> 0)
                .get();
        assertThat(TextInputs.formatChunk(table, chunk))
                .satisfiesExactly(
                        row -> assertThat(row).isEqualTo(TIME + "2.0"),
                        rejection -> assertThat(rejection).contains("schema registry", "Avro"));
    }

    private static String formatObject(String members) {
        return "{\"ts\": \"2027-01-01\", " + members + "}\n";
    }
}
