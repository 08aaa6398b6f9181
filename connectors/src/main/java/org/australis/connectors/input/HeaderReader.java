package org.australis.connectors.input;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Reads the start of an input and determines its format. The header is the first line that names every required column,
 * and its delimiter is the one under which it does. It may be a comment, if no ordinary header follows.
 */
final class HeaderReader {
    private static final int MAX_TITLE_LINE_COUNT = 100;
    private static final int MAX_LOOKAHEAD_LINE_COUNT = 2000;

    private final Input input;
    private final TableDefinition table;

    private final Consumer<Rejection> rejections;
    private final List<Delimiter> delimiters;
    private final List<TextRecord> titleLines = new ArrayList<>();
    private final EcsvMetadata metadata = new EcsvMetadata();
    private InputLayout layout;
    /** The line of the first whole JSON object of a pipe, or 0 until it is buffered. */
    private long objectLineNumber;

    private boolean acceptsTitles;
    private boolean hasReportedWait;
    private String formatText = "";
    private @Nullable Candidate closestCandidate;
    private @Nullable DelimitedFormat commentedHeader;

    private record Candidate(
            long lineNumber, DelimitedFormat format, int usedFieldCount, List<String> missingColumns) {}

    HeaderReader(Input input, TableDefinition table, InputLayout layout, Consumer<Rejection> rejections) {
        this.rejections = rejections;
        this.input = input;
        this.table = table;
        this.layout = layout;
        delimiters = layout.listDelimiters();
    }

    /** Returns the format and leaves {@code lines} at the first record, or returns null if the input has no content. With {@code mayContinueInput}, an earlier run may have read the start of the input. */
    @Nullable
    RecordFormat readFormat(LineReader lines, boolean mayContinueInput) throws IOException {
        for (TextRecord line; (line = lines.readLine()) != null; ) {
            String text = line.text().strip();
            if (text.isEmpty()) {
                continue;
            }
            if (mayContinueInput && !layout.isComment(text) && trySkipLineBeforeObject(line, lines)) {
                continue;
            }
            if (text.startsWith(AvroContainer.MAGIC)) {
                throw input.createError(
                        line.lineNumber(),
                        "the file is Avro, which can be read only from a regular file that is named, or from Kafka");
            }
            if (text.indexOf('\0') >= 0) {
                throw input.createError(
                        line.lineNumber(),
                        text.startsWith(ParquetInput.MAGIC)
                                ? "Parquet can be read only from a complete, regular file"
                                : line.describeEncodingError());
            }
            if (text.equals("{") && input.framing() == Input.Framing.SOCKET) {
                rejectTitleLines();
            }
            String comment = layout.findCommentText(text);
            if (!layout.isComment(text)
                    && text.startsWith("{")
                    && titleLines.stream().noneMatch(HeaderReader::mayBeJson)) {
                TextRecord object = lines.readIndentedObjectsFrom(line);
                String cause = layout.assignments().isEmpty() ? null : JsonLinesFormat.describeMalformedObject(object);
                if (cause != null) {
                    rejections.accept(new Rejection(input.name(), object.lineNumber(), null, cause, object.text()));
                    continue;
                }
                lines.unreadLine(object);
                formatText = object.text();
                if (ConvertedRows.isConverted(input, object.text())) {
                    layout = ConvertedRows.createLayout(table, layout, object.text());
                }
                return new JsonLinesFormat(table, layout, object.text());
            }
            if (!layout.fieldNames().isEmpty()) {
                if (!layout.isComment(text) && !text.matches("[,;|\\s]*")) {
                    TextRecord record = readFirstRecord(line, lines);
                    DelimitedFormat format = new DelimitedFormat(selectDelimiter(record.text()), layout.fieldNames());
                    if (acceptFirstRecord(format, record)) {
                        lines.unreadLine(record);
                        formatText = record.text();
                        return format;
                    }
                }
            } else if (comment != null) {
                metadata.addComment(comment);
                DelimitedFormat header = parseHeader(line.lineNumber(), comment);
                if (header != null) {
                    commentedHeader = header;
                    formatText = line.text();
                }
            } else {
                DelimitedFormat header = parseHeader(line.lineNumber(), line.text());
                if (header != null) {
                    metadata.requireUtc(input, table, layout);
                    formatText = line.text();
                    return header;
                }
                if (commentedHeader != null) {
                    lines.unreadLine(line);
                    return commentedHeader;
                }
                titleLines.add(line);
                if (titleLines.size() > MAX_TITLE_LINE_COUNT) {
                    rejectTitleLines();
                }
            }
        }
        if (commentedHeader == null) {
            rejectTitleLines();
        }
        return commentedHeader;
    }

    /** Call it where no header can follow the lines so far. Those of a socket become bad rows, and other input fails. */
    void rejectTitleLines() {
        if (titleLines.isEmpty()) {
            return;
        }
        AustralisException error = createMissingHeaderError();
        if (input.framing() != Input.Framing.SOCKET) {
            throw error;
        }
        titleLines.forEach(title -> rejections.accept(new Rejection(
                input.name(),
                title.lineNumber(),
                null,
                "no header precedes the line (" + error.getMessage() + ")",
                title.text())));
        titleLines.clear();
    }

    /** Call it before a read that may block. Says once that the lines so far are no rows, since a header may never follow them. */
    void reportMissingHeader() {
        if (!hasReportedWait && !titleLines.isEmpty()) {
            hasReportedWait = true;
            input.notices()
                    .accept("no row is read until a header arrives: "
                            + createMissingHeaderError().getMessage());
        }
    }

    /** Returns the lines from which {@link #readFormat} has taken the format so far, or an empty string. */
    String getFormatText() {
        return formatText;
    }

    /** Returns the layout of the records, once {@link #readFormat} has returned. */
    InputLayout getLayout() {
        return layout;
    }

    /** Returns whether the header that {@link #readFormat} read {@code format} from is a comment. */
    boolean isCommented(DelimitedFormat format) {
        return format.equals(commentedHeader);
    }

    /** Returns the lines above the header, apart from comments. */
    List<TextRecord> getTitleLines() {
        return titleLines;
    }

    /** Returns whether {@code line} precedes the first buffered JSON object, and has been handled as a title or a bad row. */
    private boolean trySkipLineBeforeObject(TextRecord line, LineReader lines) {
        if (objectLineNumber == 0
                && layout.fieldNames().isEmpty()
                && commentedHeader == null
                && titleLines.stream().noneMatch(HeaderReader::isArrayStart)) {
            findFirstObject(line, lines);
        }
        boolean precedesObject = line.lineNumber() < objectLineNumber;
        if (precedesObject) {
            titleLines.add(line);
        }
        if (objectLineNumber > 0) {
            rejectTitlesOfObjects();
        }
        return precedesObject;
    }

    private void findFirstObject(TextRecord firstLine, LineReader lines) {
        boolean hasMarker = false;
        for (TextRecord line : Stream.concat(Stream.of(firstLine), lines.listBufferedLines().stream())
                .limit(MAX_LOOKAHEAD_LINE_COUNT)
                .toList()) {
            if (lines.isMarker(line)) {
                hasMarker = true;
            } else if (isObject(line) && layout.isRecord(line.text())) {
                objectLineNumber = line.lineNumber();
                acceptsTitles = !hasMarker && objectLineNumber - firstLine.lineNumber() <= MAX_TITLE_LINE_COUNT;
                return;
            } else if (line.text().strip().equals("{") || isArrayStart(line) || isHeader(line)) {
                return;
            }
        }
    }

    private boolean isHeader(TextRecord line) {
        String text =
                Objects.requireNonNullElse(layout.findCommentText(line.text().strip()), line.text());
        return delimiters.stream()
                .map(delimiter -> DelimitedFormat.fromHeader(delimiter, text).getFieldNames())
                .anyMatch(names -> !names.listUsedFields(table, layout).isEmpty()
                        && names.listMissingColumns(table, layout).isEmpty());
    }

    private static boolean isObject(TextRecord line) {
        return line.text().strip().startsWith("{") && JsonLinesFormat.describeMalformedObject(line) == null;
    }

    private static boolean isArrayStart(TextRecord line) {
        return line.text().matches("\\s*\\[\\s*(\\{.*)?");
    }

    /** Between two objects, such lines would be bad rows too. */
    private void rejectTitlesOfObjects() {
        titleLines.stream()
                .filter(title -> !acceptsTitles || mayBeJson(title) || !title.validUtf8())
                .forEach(title -> rejections.accept(new Rejection(
                        input.name(), title.lineNumber(), null, "expected one JSON object per line", title.text())));
        titleLines.clear();
    }

    /** Such a line is not a title: it may be a damaged object, or the start of an array. */
    private static boolean mayBeJson(TextRecord line) {
        return line.text().chars().anyMatch(character -> "[{}\"".indexOf(character) >= 0);
    }

    /** Returns {@code line}, together with the rest of its open quoted field if that yields a field per name. */
    private TextRecord readFirstRecord(TextRecord line, LineReader lines) throws IOException {
        if (delimiters.stream().noneMatch(delimiter -> delimiter.hasOpenQuote(line.text()))) {
            return line;
        }
        // The spaces in a timestamp and a text may yield the fields by chance. That is tested only if it needs no wait.
        boolean isClosedInBuffer =
                lines.listBufferedLines().stream().anyMatch(next -> Delimiter.hasOddQuoteCount(next.text()));
        if (delimiters.stream()
                .filter(delimiter -> !isClosedInBuffer || !delimiter.equals(Delimiter.WHITESPACE))
                .anyMatch(delimiter -> hasAllFields(delimiter, line.text()))) {
            return line;
        }
        return Objects.requireNonNullElse(
                lines.tryReadQuotedLines(line, text -> hasAllFields(selectDelimiter(text), text)), line);
    }

    private boolean hasAllFields(Delimiter delimiter, String text) {
        try {
            return new DelimitedFormat(delimiter, layout.fieldNames()).parseFields(text) != null;
        } catch (AustralisException _) {
            return false;
        }
    }

    /** A line with other fields is rejected here, so that it does not determine the delimiter of the rows after it. */
    private boolean acceptFirstRecord(DelimitedFormat format, TextRecord line) {
        try {
            format.parseFields(line.text());
            return true;
        } catch (AustralisException exception) {
            String cause =
                    line.validUtf8() ? exception.getMessage() + InputLayout.TITLE_ADVICE : TextRecord.ENCODING_CAUSE;
            rejections.accept(new Rejection(input.name(), line.lineNumber(), null, cause, line.text()));
            return false;
        }
    }

    /** Without a header, the delimiter is the one that yields a field per name, or the closest count. It must put a line break in quotes. */
    private Delimiter selectDelimiter(String text) {
        int lineEnd = text.indexOf('\n');
        return delimiters.stream()
                .filter(delimiter -> lineEnd < 0 || delimiter.hasOpenQuote(text.substring(0, lineEnd)))
                .min(Comparator.comparingInt(
                        delimiter -> Math.abs(delimiter.splitFieldsIfValid(text).size()
                                - layout.fieldNames().size())))
                .orElseThrow();
    }

    private @Nullable DelimitedFormat parseHeader(long lineNumber, String text) {
        Candidate best = null;
        for (Delimiter delimiter : delimiters) {
            DelimitedFormat format = DelimitedFormat.fromHeader(delimiter, text);
            FieldNames names = format.getFieldNames();
            int usedFieldCount = names.listUsedFields(table, layout).size();
            if (usedFieldCount > (best == null ? 0 : best.usedFieldCount())) {
                best = new Candidate(lineNumber, format, usedFieldCount, names.listMissingColumns(table, layout));
            }
        }
        if (best != null && (closestCandidate == null || best.usedFieldCount() > closestCandidate.usedFieldCount())) {
            closestCandidate = best;
        }
        return best != null && best.missingColumns().isEmpty() ? best.format() : null;
    }

    private AustralisException createMissingHeaderError() {
        if (closestCandidate != null) {
            return input.createError(
                    closestCandidate.lineNumber(),
                    "the header "
                            + closestCandidate
                                    .format()
                                    .getFieldNames()
                                    .describeMissingColumns(table, closestCandidate.missingColumns()));
        }
        TextRecord first = titleLines.getFirst();
        String cause = "expected a JSON object, or a header that names the columns of table '" + table.name()
                + "', but found " + Values.quoteText(first.text())
                + "; describe another layout with the columns and delimiter options";
        if (isArrayStart(first)) {
            cause = "the file is a JSON array; expected JSON Lines, with one object per line";
        }

        return input.createError(first.lineNumber(), first.validUtf8() ? cause : TextRecord.ENCODING_CAUSE);
    }
}
