package org.australis.connectors.input;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.jspecify.annotations.Nullable;

/** Cuts one input into chunks of records, and hands out the task that converts each. */
final class RecordReader {
    private static final int MAX_CHUNK_CHARACTERS = 512 << 10;
    private static final int MAX_CHUNK_RECORDS = 8192;

    private final Input input;
    private final TableDefinition table;
    private final InputLayout layout;
    private final Consumer<Supplier<RowChunk>> taskConsumer;
    private @Nullable RecordConverter converter;
    private List<TextRecord> records = new ArrayList<>();
    private int characterCount;

    RecordReader(Input input, TableDefinition table, InputLayout layout, Consumer<Supplier<RowChunk>> taskConsumer) {
        this.input = input;
        this.table = table;
        this.layout = layout;
        this.taskConsumer = taskConsumer;
    }

    /** Reads to the end of the input. A chunk also ends whenever the input would block. */
    void readRecords(StreamAssigner streams) throws IOException {
        try (InputStream stream = input.opener().openStream()) {
            LineReader lines = new LineReader(input, stream, this::endChunk);
            HeaderReader header = new HeaderReader(input, table, layout);
            RecordFormat format = header.readFormat(lines);
            if (format == null) {
                return;
            }
            converter = new RecordConverter(input, table, layout, format, streams);
            RowChunk titles = converter.convertRecords(header.getTitleLines());
            if (!titles.getRows().isEmpty()) {
                throw input.createError(titles.getLineNumber(0), "a row of data is above the header");
            }
            for (TextRecord line; (line = readLineAfterBlocks(lines, converter)) != null; ) {
                if (isRecord(line)) {
                    addRecord(format.hasOpenQuote(line.text()) ? readQuotedLines(line, lines) : line);
                }
            }
        } finally {
            endChunk();
        }
    }

    /** Hands out the blocks that can be converted directly, and returns the line after them. */
    private @Nullable TextRecord readLineAfterBlocks(LineReader lines, RecordConverter general) throws IOException {
        DirectConverter direct = general.getDirectConverter();
        for (LineBlock next; direct != null && (next = lines.readBlock()) != null; ) {
            endChunk();
            LineBlock block = next;
            taskConsumer.accept(() -> {
                Batch rows = direct.convertLines(block);
                return rows != null
                        ? new RowChunk(input.name(), rows, block, List.of())
                        : general.convertRecords(
                                block.stream().filter(this::isRecord).toList());
            });
        }
        return lines.readLine();
    }

    private boolean isRecord(TextRecord line) {
        return !line.text().isBlank() && !layout.isComment(line.text());
    }

    /** An unclosed quote fails the whole input, since the records after it cannot be told apart. */
    private TextRecord readQuotedLines(TextRecord first, LineReader lines) throws IOException {
        StringBuilder text = new StringBuilder(first.text());
        boolean validUtf8 = first.validUtf8();
        for (TextRecord line; text.length() <= LineReader.MAX_RECORD_BYTES && (line = lines.readLine()) != null; ) {
            text.append('\n').append(line.text());
            validUtf8 &= line.validUtf8();
            if (Delimiter.hasOddQuoteCount(line.text())) {
                return new TextRecord(first.lineNumber(), text.toString(), validUtf8);
            }
        }
        throw input.createError(first.lineNumber(), "a quoted field has no closing quote");
    }

    private void addRecord(TextRecord source) {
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
            taskConsumer.accept(() -> chunkConverter.convertRecords(chunkRecords));
        }
    }
}
