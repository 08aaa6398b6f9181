package org.australis.connectors.input;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** Cuts one input into chunks of records, and hands out the task that converts each. */
final class RecordReader {
    private static final int MAX_CHUNK_CHARACTERS = 512 << 10;
    private static final int MAX_CHUNK_RECORDS = 8192;

    private final Input input;
    private final InputContext context;
    private final HeaderReader header;
    private @Nullable RecordConverter converter;
    private @Nullable LineReader lineReader;
    private @Nullable HeaderTracker headers;
    private @Nullable TextRecord openQuoteLine;
    private List<TextRecord> records = new ArrayList<>();
    private int characterCount;
    /** The lines from {@link #openQuoteLine} on. */
    private final List<TextRecord> quotedLines = new ArrayList<>();

    /** Ends the chunk before a read that may block. */
    private final class IdleReportingStream extends FilterInputStream {
        IdleReportingStream(InputStream stream) {
            super(stream);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            context.activity().requireNotStopped();
            if (in.available() > 0) {
                return in.read(buffer, offset, length);
            }
            endChunk();
            return hasUnresolvedLines()
                    ? in.read(buffer, offset, length)
                    : context.activity().waitForInput(() -> in.read(buffer, offset, length));
        }
    }

    RecordReader(Input input, InputContext context) {
        this.input = input;
        this.context = context;
        header = new HeaderReader(
                input,
                context.rules().table(),
                context.rules().layout(),
                rejection -> context.tasks().accept(() -> RowChunk.createRejected(rejection)));
    }

    /** Reads to the end of the input. */
    void readRecords(InputStream stream) throws IOException {
        try {
            readLines(stream);
        } catch (AustralisException exception) {
            if (!isPipe() || exception instanceof ReplacedFileException) {
                throw exception;
            }
            throw new UnconvertedLinesException(
                    exception,
                    listUnconvertedLines()
                            .filter(line -> !line.text().isBlank())
                            .map(line -> new Rejection(
                                    input.name(), line.lineNumber(), null, "an error has ended the input", line.text()))
                            .toList());
        }
    }

    /** A pipe, a connection or a followed file may begin at any line of its producer's output. */
    private boolean mayContinueInput() {
        return input.framing() == Input.Framing.PIPE || input.framing() == Input.Framing.FOLLOWED_PIPE;
    }

    private boolean isPipe() {
        return context.activity().isStoppable();
    }

    private Stream<TextRecord> listUnconvertedLines() {
        LineReader lines = Objects.requireNonNull(lineReader);
        return Stream.of(
                        converter == null ? header.getTitleLines() : List.<TextRecord>of(),
                        quotedLines,
                        lines.getObjectLines(),
                        lines.listBufferedLines())
                .flatMap(List::stream);
    }

    /** Live input may continue with any object of an earlier run's input, so the later objects also supply the keys of expressions. */
    private RecordConverter createFirstConverter(ConversionRules rules, RecordFormat format, LineReader lines) {
        try {
            return new RecordConverter(input, rules, format);
        } catch (AustralisException exception) {
            if (!mayContinueInput() || !(format instanceof JsonLinesFormat json)) {
                throw exception;
            }
            List<TextRecord> objects = lines.listBufferedLines();
            List<String> keys = objects.stream()
                    .flatMap(line -> json.listKeys(line.text()).stream())
                    .distinct()
                    .toList();
            return new RecordConverter(
                    input,
                    rules,
                    new JsonLinesFormat(
                            rules.table(), rules.layout(), objects.getFirst().text(), keys));
        }
    }

    private void readLines(InputStream stream) throws IOException {
        ConversionRules rules = context.rules();
        MarkerConverter markers = new MarkerConverter(input, rules);
        LineReader lines = new LineReader(
                input,
                new IdleReportingStream(stream),
                markers,
                marker -> {
                    if (hasUnresolvedLines()) {
                        throw openQuoteLine != null
                                ? createQuoteError(openQuoteLine)
                                : header.createMissingHeaderError();
                    }
                    endChunk();
                    context.tasks().accept(() -> markers.convertMarker(marker));
                },
                this::handleWriterEnd);

        lineReader = lines;
        RecordFormat format = header.readFormat(lines, mayContinueInput());
        if (format == null) {
            return;
        }
        rules = new ConversionRules(rules.table(), header.getLayout(), rules.streams(), rules.expressions());
        RecordConverter firstConverter = createFirstConverter(rules, format, lines);
        RowChunk titles = firstConverter.convertRecords(header.getTitleLines());
        if (!titles.getRows().isEmpty()) {
            throw input.createError(titles.getLineNumber(0), "a row of data is above the header");
        }
        converter = firstConverter;
        if (format instanceof DelimitedFormat delimited) {
            headers = new HeaderTracker(input, rules, delimited, header.isCommented(delimited));
        }
        try {
            for (TextRecord line; (line = readLineAfterBlocks(lines, converter)) != null; ) {
                DelimitedFormat laterHeader = headers == null ? null : headers.parseHeader(line, converter::isValidRow);
                if (laterHeader != null) {
                    if (!laterHeader.hasSameFields(format)) {
                        endChunk();
                        format = laterHeader;
                        converter = new RecordConverter(input, rules, laterHeader);
                    }
                    headers = new HeaderTracker(
                            input, rules, laterHeader, rules.layout().findCommentText(line.text()) != null);
                } else if (rules.layout().isRecord(line.text())) {
                    addRecord(format.hasOpenQuote(line.text()) ? readQuotedLines(line, lines) : line);
                }
            }
        } finally {
            endChunk();
        }
    }

    /** The next writer of a pipe does not continue the record of its predecessor, which may have been killed. */
    private void handleWriterEnd(Optional<TextRecord> incompleteLine) {
        if (openQuoteLine != null) {
            throw createQuoteError(openQuoteLine);
        }
        if (lineReader != null && lineReader.isInsideObject()) {
            throw AustralisException.invalid(input.name() + ": a writer has closed the pipe within an indented object");
        }
        incompleteLine.ifPresent(line -> {
            endChunk();
            Rejection rejection = new Rejection(
                    input.name(),
                    line.lineNumber(),
                    null,
                    "a writer's last line has no line terminator, so it may be incomplete",
                    line.text());
            context.tasks().accept(() -> RowChunk.createRejected(rejection));
        });
    }

    /** Lines before a header, or within a quoted field or an indented object, may turn out to be rows, so no boundary may pass them. */
    private boolean hasUnresolvedLines() {
        return openQuoteLine != null
                || (lineReader != null && lineReader.isInsideObject())
                || (converter == null && !header.getTitleLines().isEmpty());
    }

    private AustralisException createQuoteError(TextRecord first) {
        return input.createError(first.lineNumber(), "a quoted field has no closing quote");
    }

    /** Hands out the blocks of plain lines, and returns the line after them. */
    private @Nullable TextRecord readLineAfterBlocks(LineReader lines, RecordConverter blockConverter)
            throws IOException {
        for (LineBlock next; (next = lines.readBlock(headers)) != null; ) {
            endChunk();
            LineBlock block = next;
            context.tasks().accept(() -> blockConverter.convertLines(block));
        }
        return lines.readLine();
    }

    /** An unclosed quote fails the whole input, since the records after it cannot be told apart. In a datagram, it makes a bad row. */
    private TextRecord readQuotedLines(TextRecord first, LineReader lines) throws IOException {
        openQuoteLine = first;
        quotedLines.add(first);
        StringBuilder text = new StringBuilder(first.text());
        boolean validUtf8 = first.validUtf8();
        for (TextRecord line;
                text.length() <= LineReader.MAX_RECORD_BYTES
                        && lines.mayContinueRecord()
                        && (line = lines.readLine()) != null; ) {
            quotedLines.add(line);
            text.append('\n').append(line.text());
            validUtf8 &= line.validUtf8();
            if (Delimiter.hasOddQuoteCount(line.text())) {
                openQuoteLine = null;
                return new TextRecord(first.lineNumber(), text.toString(), validUtf8);
            }
        }
        if (lines.mayContinueRecord()) {
            throw createQuoteError(first);
        }
        openQuoteLine = null;
        return new TextRecord(first.lineNumber(), text.toString(), validUtf8);
    }

    private void addRecord(TextRecord source) {
        quotedLines.clear();
        records.add(source);
        characterCount += source.text().length();
        if (records.size() == MAX_CHUNK_RECORDS || characterCount >= MAX_CHUNK_CHARACTERS) {
            endChunk();
        }
    }

    private void endChunk() {
        RecordConverter chunkConverter = converter;
        if (chunkConverter != null && !records.isEmpty()) {
            List<TextRecord> chunkRecords = records;
            records = new ArrayList<>();
            characterCount = 0;
            context.tasks().accept(() -> chunkConverter.convertRecords(chunkRecords));
        }
    }
}
