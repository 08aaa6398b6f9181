package org.australis.connectors.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.batch.RowHash;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/** Applies the error policy to rejected rows, counts them, and writes them to the rejects file as JSON Lines. */
public final class RejectionLog implements Closeable {
    private static final int MAX_PRINTED_COUNT = 10;

    /** What a rejected row causes. */
    public enum ErrorPolicy {
        FAIL,
        SKIP
    }

    private final ErrorPolicy policy;
    private final @Nullable Path path;
    private final OutputStream file;
    private final PrintWriter messages;
    private long count;

    /** The lines that earlier passes over the input have written. Each cancels one line for the same record. */
    private final Long2IntOpenHashMap earlierCountsByHash = new Long2IntOpenHashMap();

    private boolean endsWithinLine;

    /** By default, {@code openOptions} replace an existing file. */
    public RejectionLog(ErrorPolicy policy, @Nullable Path path, PrintWriter messages, OpenOption... openOptions)
            throws IOException {
        this.policy = policy;
        this.path = path;
        this.messages = messages;
        file = path == null ? OutputStream.nullOutputStream() : Files.newOutputStream(path, openOptions);
    }

    public boolean skipsRows() {
        return policy == ErrorPolicy.SKIP;
    }

    /** Call it before each pass over input that may be repeated, once the earlier runs of that input have ended. */
    public void loadEarlierRejections() {
        earlierCountsByHash.clear();
        if (path == null || !Files.isRegularFile(path) || !Files.isReadable(path)) {
            return;
        }
        // Unlike Files.lines, this reader accepts a character that a failed write has cut.
        try (FileChannel channel = FileChannel.open(path);
                BufferedReader reader = new BufferedReader(
                        new InputStreamReader(Channels.newInputStream(channel), StandardCharsets.UTF_8))) {
            reader.lines().forEach(this::countEarlierLine);
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            endsWithinLine = channel.read(lastByte, Math.max(0, channel.size() - 1)) == 1 && lastByte.get(0) != '\n';
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + path, exception);
        }
    }

    /** Like {@link #addRejection} for each, but all are in the file before the first is thrown. */
    public void addRejections(List<Rejection> rejections) {
        if (policy == ErrorPolicy.FAIL && !rejections.isEmpty()) {
            rejections.forEach(this::writeRejection);
            throw AustralisException.invalid(rejections.getFirst().toString());
        }
        rejections.forEach(this::addRejection);
    }

    /** Throws INVALID under {@link ErrorPolicy#FAIL}. The file is unbuffered, so a killed process leaves it complete. */
    public void addRejection(Rejection rejection) {
        writeRejection(rejection);
        if (policy == ErrorPolicy.FAIL) {
            throw AustralisException.invalid(rejection.toString());
        }
        if (++count <= MAX_PRINTED_COUNT) {
            messages.println("skipped " + rejection);
        }
    }

    private void countEarlierLine(String line) {
        try {
            JsonNode object = Json.MAPPER.readTree(line);
            earlierCountsByHash.addTo(
                    hashRecord(
                            object.path("file").asText(),
                            object.path("line").asLong(),
                            object.path("text").asText()),
                    1);
        } catch (JsonProcessingException _) {
            // A failed write has cut the line, so its record is written again.
        }
    }

    /** The cause is omitted, since that of a repeated rejection can differ. */
    private static long hashRecord(String inputName, long lineNumber, String text) {
        return (inputName + " " + text)
                .chars()
                .asLongStream()
                .reduce(RowHash.mix(lineNumber), (hash, character) -> RowHash.mix(hash + character));
    }

    /** Only writes it to the file, for a command that fails with another error. */
    public void writeRejection(Rejection rejection) {
        long hash = hashRecord(rejection.file(), rejection.line(), rejection.text());
        if (earlierCountsByHash.get(hash) > 0) {
            earlierCountsByHash.addTo(hash, -1);
            return;
        }
        try {
            String line = (endsWithinLine ? "\n" : "") + Json.MAPPER.writeValueAsString(rejection) + "\n";
            file.write(line.getBytes(StandardCharsets.UTF_8));
            endsWithinLine = false;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + path, exception);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
        if (count > 0) {
            messages.println("skipped rows: " + count
                    + (path == null ? "; --rejects FILE lists them all" : ", listed in " + path));
        }
    }
}
