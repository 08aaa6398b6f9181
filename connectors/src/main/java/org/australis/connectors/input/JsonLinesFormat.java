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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * One JSON object per line. An absent key is NULL, and an unknown key is ignored. An object that has both is refused,
 * since the key may be a misspelling, unless the {@code columns} option lists the keys to read. The key of a
 * nested member is its path, such as {@code candidate.ra}, in which an element of an array has its number from 1.
 */
final class JsonLinesFormat implements RecordFormat {
    static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS, JsonReadFeature.ALLOW_TRAILING_COMMA)
            .build();

    private final FieldNames names;
    private final int[] expectedFields;

    /** The field of a known spelling of a key, or -1 for one that differs from a field's own key only by letter case. */
    private final Map<String, Integer> indexesByExactName = new HashMap<>();

    /** The normalized paths of the objects that contain a field. */
    private final Set<String> parentPaths = new HashSet<>();

    /** @param firstRecord supplies the keys that {@code set} expressions can read besides the table's columns */
    JsonLinesFormat(TableDefinition table, InputLayout layout, String firstRecord) {
        this(table, layout, firstRecord, List.of());
    }

    /** @param absentKeys further keys that the expressions can read */
    JsonLinesFormat(TableDefinition table, InputLayout layout, String firstRecord, List<String> absentKeys) {
        List<String> referencedNames = FieldNames.listReferencedNames(table, layout);
        referencedNames.forEach(this::addParentPaths);
        List<String> keys = listKeys(firstRecord);
        removeOtherSpellings(keys, referencedNames);
        keys.addAll(absentKeys);
        for (String parentKey : listKeys(firstRecord, JsonLinesFormat::mayLackMembers)) {
            String prefix = FieldNames.normalizeName(parentKey) + ".";
            referencedNames.stream()
                    .filter(name -> FieldNames.normalizeName(name).startsWith(prefix))
                    .filter(name -> keys.stream()
                            .map(FieldNames::normalizeName)
                            .noneMatch(FieldNames.normalizeName(name)::equals))
                    .forEach(keys::add);
        }
        Map<String, String> fieldNames = new LinkedHashMap<>();
        Consumer<String> addField = name -> fieldNames.putIfAbsent(FieldNames.normalizeName(name), name);
        List<String> optionalNames = new ArrayList<>();
        if (layout.fieldNames().isEmpty()) {
            table.schema().fields().forEach(column -> keys.add(column.name()));
            new FieldNames(keys).listUsedFields(table, layout).forEach(addField);
            IntStream.concat(
                            IntStream.of(table.streamColumn(), table.siteColumn()),
                            IntStream.range(
                                    table.countInitialColumns(), table.schema().size()))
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
        fieldNames.values().forEach(name -> indexesByExactName.putIfAbsent(name, names.findIndex(name)));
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

    /** Returns why {@code record} cannot supply the keys of a format, or null if it begins with a well-formed object. */
    static @Nullable String describeMalformedObject(TextRecord record) {
        if (!record.validUtf8()) {
            return record.describeEncodingError();
        }
        try (JsonParser parser = JSON.createParser(record.text())) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return "expected a JSON object";
            }
            parser.skipChildren();
            return null;
        } catch (IOException _) {
            return "expected a JSON object, but the record is not valid JSON";
        }
    }

    /** Returns the index of the field that the member at {@code path} supplies, or -1. */
    int findField(String path) {
        Integer exactIndex = indexesByExactName.get(path);
        return exactIndex != null ? exactIndex : names.findIndex(path);
    }

    /** Returns whether the object at {@code path} may contain a field. */
    boolean isParent(String path) {
        return !parentPaths.isEmpty() && parentPaths.contains(FieldNames.normalizeName(path));
    }

    @Override
    public @Nullable String[] parseFields(String text) {
        @Nullable String[] values = new String[names.size()];
        @Nullable String[] keys = new String[names.size()];
        boolean[] present = new boolean[names.size()];
        List<String> unknownKeys = new ArrayList<>();
        readObject(text, (key, value) -> {
            int index = findField(key);
            boolean hasMembers = false;
            for (int field = 0; field < present.length && mayLackMembers(value) && isParent(key); field++) {
                String name = FieldNames.normalizeName(names.getName(field));
                String prefix = FieldNames.normalizeName(key) + ".";
                if (name.startsWith(prefix)
                        && (value == null || name.substring(prefix.length()).matches("\\d+(?:\\..*)?"))) {
                    present[field] = true;
                    hasMembers = true;
                }
            }
            if (index < 0) {
                if (isParent(key) ? !hasMembers && value != null && !value.startsWith("{") : !isElement(key)) {
                    unknownKeys.add(key);
                }
            } else if (keys[index] != null) {
                throw createDuplicateError(keys[index], key, index);
            } else {
                present[index] = true;
                keys[index] = key;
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

    /** The members of null, and the elements beyond the end of an array, are NULL. */
    private static boolean mayLackMembers(@Nullable String value) {
        return value == null || value.startsWith("[");
    }

    private static boolean isElement(String path) {
        int start = path.lastIndexOf('.') + 1;
        return start > 0 && path.chars().skip(start).allMatch(Character::isDigit);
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

    /** Returns the opening braces of {@code line} minus its closing ones, outside strings. */
    static int computeDepthChange(String line) {
        int change = 0;
        boolean isInString = false;
        for (int index = 0; index < line.length(); index++) {
            switch (line.charAt(index)) {
                case '\\' -> index++;
                case '"' -> isInString = !isInString;
                case '{' -> change += isInString ? 0 : 1;
                case '}' -> change -= isInString ? 0 : 1;
                default -> {}
            }
        }
        return change;
    }

    private AustralisException createDuplicateError(String firstKey, String secondKey, int field) {
        return AustralisException.invalid(
                firstKey.equals(secondKey)
                        ? "the object has the key " + Values.quoteText(firstKey) + " twice"
                        : "the keys " + Values.quoteText(firstKey) + " and " + Values.quoteText(secondKey)
                                + " both match the field " + Values.quoteText(names.getName(field)));
    }

    private void addParentPaths(String path) {
        for (int end = path.indexOf('.'); end >= 0; end = path.indexOf('.', end + 1)) {
            parentPaths.add(FieldNames.normalizeName(path.substring(0, end)));
        }
    }

    /** If a name is referenced in one spelling, and {@code keys} has that spelling, its other spellings are other members. */
    private void removeOtherSpellings(List<String> keys, List<String> referencedNames) {
        Map<String, Set<String>> spellingsByName =
                referencedNames.stream().collect(Collectors.groupingBy(FieldNames::normalizeName, Collectors.toSet()));
        Set<String> exactKeys = Set.copyOf(keys);
        for (String key : exactKeys) {
            Set<String> spellings = spellingsByName.getOrDefault(FieldNames.normalizeName(key), Set.of());
            if (spellings.size() == 1 && !spellings.contains(key) && exactKeys.containsAll(spellings)) {
                indexesByExactName.put(key, -1);
            }
        }
        keys.removeIf(indexesByExactName::containsKey);
    }

    /** A malformed record yields the keys before the error. It is rejected when it is converted. */
    List<String> listKeys(String text) {
        return listKeys(text, _ -> true);
    }

    private List<String> listKeys(String text, Predicate<@Nullable String> valueFilter) {
        List<String> keys = new ArrayList<>();
        try {
            readObject(text, (key, value) -> {
                if (valueFilter.test(value)) {
                    keys.add(key);
                }
            });
            return keys;
        } catch (AustralisException malformedRecord) {
            return keys;
        }
    }

    private void readObject(String text, BiConsumer<String, @Nullable String> consumer) {
        try (JsonParser parser = JSON.createParser(text.toCharArray())) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw AustralisException.invalid("expected one JSON object per line");
            }
            readMembers(parser, text, "", consumer);
            if (parser.nextToken() != null) {
                throw AustralisException.invalid("expected one JSON object per line, but more follows the first");
            }
        } catch (JsonProcessingException exception) {
            throw AustralisException.invalid("expected one JSON object per line: " + exception.getOriginalMessage());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /**
     * Passes the path and the value of each member. Numbers keep their text, so no digit is lost. An array or object is passed
     * as its JSON text, after its own members if it is a parent.
     */
    private void readMembers(
            JsonParser parser, String text, String prefix, BiConsumer<String, @Nullable String> consumer)
            throws IOException {
        boolean isArray = parser.currentToken() == JsonToken.START_ARRAY;
        for (int index = 1; !parser.nextToken().isStructEnd(); index++) {
            String path = prefix.concat(isArray ? String.valueOf(index) : parser.currentName());
            JsonToken token = isArray ? parser.currentToken() : parser.nextToken();
            if (token.isStructStart()) {
                int start = (int) parser.currentTokenLocation().getCharOffset();
                if (isParent(path)) {
                    readMembers(parser, text, path + ".", consumer);
                } else {
                    parser.skipChildren();
                }
                consumer.accept(path, text.substring(start, (int)
                        parser.currentLocation().getCharOffset()));
            } else {
                consumer.accept(path, token == JsonToken.VALUE_NULL ? null : parser.getText());
            }
        }
    }
}
