package org.australis.connectors.input;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a later header of delimited text, as in concatenated files. It runs on the reading thread, because a header
 * determines how the rows after it are converted.
 *
 * <p>A comment, or a line that is also a valid row, is a header only if it has as many fields as the current header.
 */
final class HeaderTracker {
    private final Input input;
    private final TableDefinition table;
    private final InputLayout layout;
    private final DelimitedFormat format;
    private final boolean isCommented;
    private final List<String> usedFields;
    private final List<String> requiredFields;
    private final List<String> firstWords;
    private final int headerNumberCount;

    /** {@code format} is that of the current header, and {@code isCommented} is whether that header is a comment. */
    HeaderTracker(Input input, ConversionRules rules, DelimitedFormat format, boolean isCommented) {
        this.input = input;
        this.format = format;
        this.isCommented = isCommented;
        table = rules.table();
        layout = rules.layout();
        usedFields = format.getFieldNames().listUsedFields(table, layout);
        FieldNames optionalFields = new FieldNames(IntStream.of(table.streamColumn(), table.siteColumn())
                .filter(column -> column >= 0)
                .mapToObj(column -> table.schema().getField(column).name())
                .toList());
        requiredFields = usedFields.stream()
                .filter(name -> optionalFields.findIndex(name) < 0)
                .toList();
        firstWords = usedFields.stream()
                .map(name -> FieldNames.normalizeName(name).replaceFirst("_.*", ""))
                .toList();
        byte[] header = String.join(" ", format.getFieldNames().listNames()).getBytes(StandardCharsets.UTF_8);
        headerNumberCount = countNumbers(header, 0, header.length, Integer.MAX_VALUE);
    }

    /** Rules out a line that has more numbers than the current header. For most rows it reads a few bytes. */
    boolean mayBeHeader(byte[] bytes, int from, int to) {
        return countNumbers(bytes, from, to, headerNumberCount + 1) <= headerNumberCount;
    }

    /**
     * Returns the format of the rows after {@code line}, or null if it is not a header. Throws INVALID if it is a header
     * that those rows cannot be read with.
     */
    @Nullable
    DelimitedFormat parseHeader(TextRecord line, Predicate<TextRecord> isValidRow) {
        byte[] bytes = line.text().getBytes(StandardCharsets.UTF_8);
        if (!mayBeHeader(bytes, 0, bytes.length)
                || firstWords.stream().noneMatch(line.text().toLowerCase(Locale.ROOT)::contains)) {
            return null;
        }
        String comment = layout.findCommentText(line.text());
        DelimitedFormat candidate =
                DelimitedFormat.fromHeader(format.getDelimiter(), comment != null ? comment : line.text());
        FieldNames names = candidate.getFieldNames();
        boolean hasSameSize = names.size() == format.getFieldNames().size();
        boolean hasSameNames =
                hasSameSize && containsAll(names, format.getFieldNames().listNames());
        if (!layout.fieldNames().isEmpty()) {
            return hasSameSize && containsAll(names, usedFields) && !layout.isComment(line.text())
                    ? requireListedOrder(line, names)
                    : null;
        }
        if (hasSameNames) {
            return candidate;
        }
        if (comment != null ? !isCommented || !hasSameSize : isValidRow.test(line)) {
            return null;
        }
        List<Delimiter> delimiters = comment != null ? List.of(format.getDelimiter()) : layout.listDelimiters();
        for (Delimiter delimiter : delimiters) {
            DelimitedFormat header = DelimitedFormat.fromHeader(delimiter, comment != null ? comment : line.text());
            if (containsAll(header.getFieldNames(), requiredFields) && containsUsedField(header.getFieldNames())) {
                return header;
            }
        }
        if (containsUsedField(names)) {
            throw createMissingFieldError(line, names);
        }
        return null;
    }

    private DelimitedFormat requireListedOrder(TextRecord line, FieldNames names) {
        if (usedFields.stream()
                .anyMatch(
                        name -> names.findIndex(name) != format.getFieldNames().findIndex(name))) {
            throw input.createError(
                    line.lineNumber(),
                    "the header has the fields " + names + ", but the columns option lists " + format.getFieldNames());
        }
        return format;
    }

    private AustralisException createMissingFieldError(TextRecord line, FieldNames names) {
        String missingField = requiredFields.stream()
                .filter(name -> names.findIndex(name) < 0)
                .findFirst()
                .orElseThrow();
        return input.createError(
                line.lineNumber(),
                "the header changes, and lacks the field " + Values.quoteText(missingField) + "; its fields are "
                        + names + ". Remove the line if it is not a header, or read the rows after it as another file");
    }

    private boolean containsUsedField(FieldNames names) {
        return usedFields.stream().anyMatch(name -> names.findIndex(name) >= 0);
    }

    /** Ignores the fields that have no name. */
    private static boolean containsAll(FieldNames names, List<String> fields) {
        return fields.stream()
                .allMatch(name -> names.findIndex(name) >= 0
                        || FieldNames.normalizeName(name).isEmpty());
    }

    /** Counts, up to {@code limit}, the digits that neither continue a word or number nor begin a word such as 2MASS. */
    private static int countNumbers(byte[] bytes, int from, int to, int limit) {
        int count = 0;
        for (int index = from; index < to && count < limit; index++) {
            if (bytes[index] >= '0'
                    && bytes[index] <= '9'
                    && (index == from || !(Character.isLetterOrDigit(bytes[index - 1]) || bytes[index - 1] == '_'))
                    && (index + 1 == to || !Character.isLetter(bytes[index + 1]))) {
                count++;
            }
        }
        return count;
    }
}
