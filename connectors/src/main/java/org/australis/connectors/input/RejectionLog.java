package org.australis.connectors.input;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import org.australis.core.AustralisException;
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

    private void writeRejection(Rejection rejection) {
        try {
            file.write((Json.MAPPER.writeValueAsString(rejection) + "\n").getBytes(StandardCharsets.UTF_8));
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
