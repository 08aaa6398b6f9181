package org.australis.connectors.input;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** Cuts one input into chunks of records, and hands out the task that converts each. */
final class RecordReader {
    private static final int MAX_CHUNK_CHARACTERS = 512 << 10;
    private static final int MAX_CHUNK_RECORDS = 8192;

    private final Input input;
    private final InputContext context;
    private final UnaryOperator<TextPosition> positionMapper;
    private final MarkerConverter markers;
    private final LineReader lines;
    private final HeaderReader header;
    private @Nullable RecordConverter converter;
    private @Nullable HeaderTracker headers;
    private String formatText;

    /** The bad rows before the first record. Their chunk has no position, since the format is found by reading ahead. */
    private final List<Rejection> leadingRejections = new ArrayList<>();

    private List<TextRecord> records = new ArrayList<>();
    private int characterCount;
    private long recordsEndOffset;
    private long recordsEndLineCount;

    /** Ends the chunk before a read that may block. */
    private final class IdleReportingStream extends FilterInputStream {
        IdleReportingStream(InputStream stream) {
            super(stream);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            submitLeadingRejections();
            if (in.available() > 0) {
                return in.read(buffer, offset, length);
            }
            endChunk();
            if (converter == null) {
                header.reportMissingHeader();
            }
            return hasUnresolvedLines()
                    ? in.read(buffer, offset, length)
                    : context.activity().waitForInput(() -> in.read(buffer, offset, length));
        }
    }

    RecordReader(
            Input input,
            InputContext context,
            InputStream stream,
            TextPosition start,
            UnaryOperator<TextPosition> positionMapper) {
        this.input = input;
        this.context = context;
        this.positionMapper = positionMapper;
        formatText = start.formatText();
        markers = new MarkerConverter(input, context.rules());
        lines = new LineReader(
                input, new IdleReportingStream(stream), start, markers, this::submitMarker, this::rejectIncompleteLine);
        header =
                new HeaderReader(input, context.rules().table(), context.rules().layout(), leadingRejections::add);
    }

    /** Reads to the end of the input. */
    void readRecords() throws IOException {
        try {
            LineReader formatLines = lines;
            RecordFormat format = null;
            if (!formatText.isEmpty()) {
                InputStream text = new ByteArrayInputStream((formatText + "\n").getBytes(StandardCharsets.UTF_8));
                formatLines = new LineReader(input, text, TextPosition.START, markers, _ -> {}, _ -> {});
                format = header.readFormat(formatLines, false);
            }
            if (format == null) {
                formatLines = lines;
                format = header.readFormat(lines, mayContinueInput());
            }
            if (format != null) {
                formatText = header.getFormatText();
                readLines(format, formatLines);
            }
        } finally {
            endChunk();
        }
    }

    /** A pipe, a connection or a followed file may begin at any line of its producer's output. */
    private boolean mayContinueInput() {
        return input.framing() != Input.Framing.FILE;
    }

    /** Live input may continue with any object of an earlier run's input, so the later objects also supply the keys of expressions. */
    private RecordConverter createFirstConverter(ConversionRules rules, RecordFormat format, LineReader formatLines) {
        try {
            return new RecordConverter(input, rules, format);
        } catch (AustralisException exception) {
            if (!mayContinueInput() || !(format instanceof JsonLinesFormat json)) {
                throw exception;
            }
            Set<String> keys = new LinkedHashSet<>();
            List<String> objects = new ArrayList<>();
            for (TextRecord line : formatLines.listBufferedLines()) {
                if (keys.addAll(json.listKeys(line.text())) || objects.isEmpty()) {
                    objects.add(line.text());
                }
            }
            formatText = String.join("\n", objects);
            return new RecordConverter(
                    input,
                    rules,
                    new JsonLinesFormat(rules.table(), rules.layout(), objects.getFirst(), List.copyOf(keys)));
        }
    }

    private void readLines(RecordFormat firstFormat, LineReader formatLines) throws IOException {
        ConversionRules rules = new ConversionRules(
                context.rules().table(),
                header.getLayout(),
                context.rules().streams(),
                context.rules().expressions());
        RecordFormat format = firstFormat;
        RecordConverter firstConverter = createFirstConverter(rules, format, formatLines);
        RowChunk titles = firstConverter.convertRecords(header.getTitleLines());
        if (input.framing() == Input.Framing.SOCKET && !titles.getRows().isEmpty()) {
            header.rejectTitleLines();
        } else if (!titles.getRows().isEmpty()) {
            throw input.createError(titles.getLineNumber(0), "a row of data is above the header");
        }
        converter = firstConverter;
        if (format instanceof DelimitedFormat delimited) {
            headers = new HeaderTracker(input, rules, delimited, header.isCommented(delimited));
        }
        for (TextRecord line; (line = readLineAfterBlocks(converter)) != null; ) {
            DelimitedFormat laterHeader = headers == null ? null : headers.parseHeader(line, converter::isValidRow);
            if (laterHeader != null) {
                if (!laterHeader.hasSameFields(format)) {
                    endChunk();
                    format = laterHeader;
                    formatText = line.text();
                    converter = new RecordConverter(input, rules, laterHeader);
                }
                headers = new HeaderTracker(
                        input, rules, laterHeader, rules.layout().findCommentText(line.text()) != null);
            } else if (rules.layout().isRecord(line.text())) {
                addRecord(format.hasOpenQuote(line.text()) ? lines.readQuotedLines(line) : line);
            }
        }
    }

    private void submitMarker(TextRecord marker) {
        if (converter == null) {
            header.rejectTitleLines();
            formatText = header.getFormatText();
        }
        submitLastLines(() -> markers.convertMarker(marker));
    }

    /** The next writer does not continue the line of its predecessor, which may have been killed. */
    private void rejectIncompleteLine(TextRecord line) {
        Rejection rejection = new Rejection(
                input.name(),
                line.lineNumber(),
                null,
                "a writer's last line has no line terminator, so it may be incomplete",
                line.text());
        if (converter == null) {
            leadingRejections.add(rejection);
        } else {
            submitLastLines(() -> RowChunk.createRejected(List.of(rejection)));
        }
    }

    /** Lines before a header, or within a quoted field or an indented object, may turn out to be rows, so no boundary may pass them. */
    private boolean hasUnresolvedLines() {
        return lines.isInsideRecord()
                || (converter == null && !header.getTitleLines().isEmpty());
    }

    /** Hands out the blocks of plain lines, and returns the line after them. */
    private @Nullable TextRecord readLineAfterBlocks(RecordConverter blockConverter) throws IOException {
        for (LineBlock next; (next = lines.readBlock(headers)) != null; ) {
            LineBlock block = next;
            submitLastLines(() -> blockConverter.convertLines(block));
        }
        return lines.readLine();
    }

    private void addRecord(TextRecord source) {
        records.add(source);
        recordsEndOffset = lines.getOffset();
        recordsEndLineCount = lines.getLineCount();
        characterCount += source.text().length();
        if (records.size() == MAX_CHUNK_RECORDS || characterCount >= MAX_CHUNK_CHARACTERS) {
            endChunk();
        }
    }

    private void endChunk() {
        submitLeadingRejections();
        RecordConverter chunkConverter = converter;
        if (chunkConverter != null && !records.isEmpty()) {
            List<TextRecord> chunkRecords = records;
            records = new ArrayList<>();
            characterCount = 0;
            submitChunk(() -> chunkConverter.convertRecords(chunkRecords), recordsEndOffset, recordsEndLineCount);
        }
    }

    private void submitLeadingRejections() {
        if (!leadingRejections.isEmpty()) {
            RowChunk chunk = RowChunk.createRejected(List.copyOf(leadingRejections));
            leadingRejections.clear();
            context.tasks().accept(() -> chunk);
        }
    }

    /** Submits the pending records, and then {@code task}, which converts the lines after them. */
    private void submitLastLines(Supplier<RowChunk> task) {
        endChunk();
        submitChunk(task, lines.getOffset(), lines.getLineCount());
    }

    private void submitChunk(Supplier<RowChunk> task, long endOffset, long endLineCount) {
        TextPosition position = positionMapper.apply(new TextPosition(endOffset, endLineCount, formatText, ""));
        context.tasks().accept(() -> task.get().withEndPosition(position));
    }
}
