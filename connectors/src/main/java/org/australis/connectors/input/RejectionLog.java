package org.australis.connectors.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

    /** Null if lines are appended durably to {@link #path}. */
    private final @Nullable OutputStream file;

    private final PrintWriter messages;
    private long count;
    private boolean hasUnreadLines;

    /** The lines that earlier passes over the input have written. Each cancels one line for the same record. */
    private final Long2IntOpenHashMap earlierCountsByHash = new Long2IntOpenHashMap();

    /** Replaces the file {@code path}. */
    public RejectionLog(ErrorPolicy policy, @Nullable Path path, PrintWriter messages) throws IOException {
        this(policy, path, messages, path == null ? OutputStream.nullOutputStream() : Files.newOutputStream(path));
    }

    private RejectionLog(ErrorPolicy policy, @Nullable Path path, PrintWriter messages, @Nullable OutputStream file) {
        this.policy = policy;
        this.path = path;
        this.messages = messages;
        this.file = file;
    }

    /** Returns a log that appends durably to the regular file {@code path}, which it creates at the first rejection. Processes may share it. */
    public static RejectionLog createAppending(ErrorPolicy policy, Path path, PrintWriter messages) {
        return new RejectionLog(policy, path, messages, null);
    }

    public @Nullable Path getPath() {
        return path;
    }

    /** Call it before each pass over input that may be repeated. The next rejection then reads the lines that the file has. */
    public void beginPass() {
        hasUnreadLines = file == null;
    }

    /** Writes all of {@code rejections}, and then throws the first as INVALID under {@link ErrorPolicy#FAIL}. */
    public void addRejections(List<Rejection> rejections) {
        addRejections(rejections, policy);
    }

    /** Applies {@code inputPolicy} instead of the log's own. */
    public void addRejections(List<Rejection> rejections, ErrorPolicy inputPolicy) {
        writeRejections(rejections);
        for (Rejection rejection : rejections) {
            if (inputPolicy == ErrorPolicy.FAIL) {
                throw new BadRowException(rejection);
            }
            if (++count <= MAX_PRINTED_COUNT) {
                messages.println("skipped " + rejection);
            }
        }
    }

    /** Only writes {@code rejections} to the file. */
    public void writeRejections(List<Rejection> rejections) {
        try {
            if (hasUnreadLines && !rejections.isEmpty()) {
                hasUnreadLines = false;
                earlierCountsByHash.clear();
                LineFiles.visitLines(Objects.requireNonNull(path), this::countEarlierLine);
            }
            List<String> lines = new ArrayList<>();
            for (Rejection rejection : rejections) {
                long hash = hashRecord(rejection.file(), rejection.line(), rejection.text());
                if (rejection.line() != Rejection.NO_LINE && earlierCountsByHash.get(hash) > 0) {
                    earlierCountsByHash.addTo(hash, -1);
                } else {
                    lines.add(Json.MAPPER.writeValueAsString(rejection));
                }
            }
            if (file == null) {
                LineFiles.appendLines(Objects.requireNonNull(path), lines);
            } else if (!lines.isEmpty()) {
                file.write((String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8));
            }
        } catch (IOException exception) {
            // A repetition of this call skips the lines that are written.
            beginPass();
            throw new UncheckedIOException("cannot write " + path, exception);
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

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
        if (count > 0) {
            messages.println("skipped rows: " + count
                    + (path == null ? "; --rejects FILE lists them all" : ", listed in " + path));
        }
    }
}
