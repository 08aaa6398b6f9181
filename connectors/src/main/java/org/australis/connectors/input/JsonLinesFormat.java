package org.australis.connectors.input;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * One JSON object per line. An absent key is NULL, and an unknown key is ignored. An object that has both is refused,
 * since the key may be a misspelling, unless the {@code columns} option lists the keys to read.
 */
final class JsonLinesFormat implements RecordFormat {
    static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS, JsonReadFeature.ALLOW_TRAILING_COMMA)
            .build();

    private final FieldNames names;
    private final Map<String, Integer> indexesByExactName = new HashMap<>();
    private final int[] expectedFields;

    /** @param firstRecord supplies the keys that {@code set} expressions can read besides the table's columns */
    JsonLinesFormat(TableDefinition table, InputLayout layout, String firstRecord) {
        Map<String, String> fieldNames = new LinkedHashMap<>();
        Consumer<String> addField = name -> fieldNames.putIfAbsent(FieldNames.normalizeName(name), name);
        List<String> optionalNames = new ArrayList<>();
        if (layout.fieldNames().isEmpty()) {
            List<String> keys = listKeys(firstRecord);
            table.schema().fields().forEach(column -> keys.add(column.name()));
            new FieldNames(keys).listUsedFields(table, layout).forEach(addField);
            IntStream.of(table.streamColumn(), table.siteColumn())
                    .filter(column -> column >= 0)
                    .forEach(column ->
                            optionalNames.add(table.schema().getField(column).name()));
        } else {
            layout.fieldNames().forEach(addField);
            optionalNames.addAll(layout.fieldNames());
        }
        names = new FieldNames(List.copyOf(fieldNames.values()));
        FieldNames optionalFields = new FieldNames(optionalNames);
        expectedFields = IntStream.range(0, names.size())
                .filter(index -> optionalFields.findIndex(names.getName(index)) < 0)
                .filter(index -> !names.getName(index).equals(FieldNames.SKIPPED))
                .toArray();
        fieldNames.values().forEach(name -> indexesByExactName.put(name, names.findIndex(name)));
    }

    /** Reads exactly the keys {@code fieldNames}, all of which are optional. */
    JsonLinesFormat(List<String> fieldNames) {
        names = new FieldNames(fieldNames);
        expectedFields = new int[0];
        fieldNames.forEach(name -> indexesByExactName.put(name, names.findIndex(name)));
    }

    @Override
    public FieldNames getFieldNames() {
        return names;
    }

    @Override
    public @Nullable String[] parseFields(String text) {
        @Nullable String[] values = new String[names.size()];
        boolean[] present = new boolean[names.size()];
        List<String> unknownKeys = new ArrayList<>();
        readMembers(text, (key, value) -> {
            Integer exactIndex = indexesByExactName.get(key);
            int index = exactIndex != null ? exactIndex : names.findIndex(key);
            if (index < 0) {
                unknownKeys.add(key);
            } else if (present[index]) {
                throw AustralisException.invalid("the object has the key " + Values.quoteText(key) + " twice");
            } else {
                present[index] = true;
                values[index] = value;
            }
        });
        int absentField = unknownKeys.isEmpty() ? -1 : findAbsentField(present);
        if (absentField >= 0) {
            throw AustralisException.invalid("the object lacks '" + names.getName(absentField)
                    + "' and has the unknown key " + Values.quoteText(unknownKeys.getFirst())
                    + "; correct the key, or list the keys to read in the columns option");
        }
        return values;
    }

    /** Returns an absent field of which an unknown key may be a misspelling, or -1. */
    int findAbsentField(boolean[] present) {
        for (int index : expectedFields) {
            if (!present[index]) {
                return index;
            }
        }
        return -1;
    }

    @Override
    public boolean hasOpenQuote(String line) {
        return false;
    }

    /** A malformed record yields the keys before the error. It is rejected when it is converted. */
    private static List<String> listKeys(String text) {
        List<String> keys = new ArrayList<>();
        try {
            readMembers(text, (key, _) -> keys.add(key));
            return keys;
        } catch (AustralisException malformedRecord) {
            return keys;
        }
    }

    /** Numbers keep their text, so no digit is lost. An array or object is passed as its JSON text. */
    private static void readMembers(String text, BiConsumer<String, @Nullable String> consumer) {
        try (JsonParser parser = JSON.createParser(text.toCharArray())) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw AustralisException.invalid("expected one JSON object per line");
            }
            for (String key; (key = parser.nextFieldName()) != null; ) {
                JsonToken token = parser.nextToken();
                if (token.isStructStart()) {
                    int start = (int) parser.currentTokenLocation().getCharOffset();
                    parser.skipChildren();
                    consumer.accept(key, text.substring(start, (int)
                            parser.currentLocation().getCharOffset()));
                } else {
                    consumer.accept(key, token == JsonToken.VALUE_NULL ? null : parser.getText());
                }
            }
            if (parser.nextToken() != null) {
                throw AustralisException.invalid("expected one JSON object per line, but more follows the first");
            }
        } catch (JsonProcessingException exception) {
            throw AustralisException.invalid("expected one JSON object per line: " + exception.getOriginalMessage());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
