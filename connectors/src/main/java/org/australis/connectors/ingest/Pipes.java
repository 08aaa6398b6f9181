package org.australis.connectors.ingest;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.australis.connectors.follow.GrowingFileStream;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.LinuxPipe;
import org.australis.connectors.input.RowChunk;
import org.jspecify.annotations.Nullable;

/** Reads standard input and named pipes into a {@link ByteSpool}. */
public final class Pipes {
    private static final Path STANDARD_INPUT = Path.of("/dev/stdin");
    private static final int FILE_TYPE_MASK = 0xF000;
    private static final int PIPE_FILE_TYPE = 0x1000;

    /** Moves some bytes of a pipe to a spool. Returns their number, or -1 if the pipe is empty and has no writer. */
    private interface Transfer {
        int transferBytes() throws IOException;
    }

    private Pipes() {}

    /** Returns whether standard input is redirected from a regular file or {@code /dev/null}. */
    public static boolean isStandardInputFile() throws IOException {
        return hasProcessInput()
                && (Files.isRegularFile(STANDARD_INPUT) || Files.isSameFile(STANDARD_INPUT, Path.of("/dev/null")));
    }

    static boolean isLinux() {
        return System.getProperty("os.name", "").equals("Linux");
    }

    /** Returns an id that no other pipe has had on this machine, or null unless standard input is an anonymous pipe on Linux. */
    static @Nullable String findAnonymousPipeId() throws IOException {
        Path bootId = Path.of("/proc/sys/kernel/random/boot_id");
        if (!isLinuxPipe(null) || !Files.isReadable(bootId)) {
            return null;
        }
        String target = Files.readSymbolicLink(Path.of("/proc/self/fd/0")).toString();
        return target.startsWith("pipe:")
                ? target + " of boot " + Files.readString(bootId).strip()
                : null;
    }

    /** Returns the key with which the readers of the named pipe {@code path}, or of standard input, exclude each other; or null. */
    static @Nullable String findLockKey(@Nullable Path path) throws IOException {
        return path != null || isLinuxPipe(null)
                ? "the pipe " + Files.getAttribute(Objects.requireNonNullElse(path, STANDARD_INPUT), "fileKey")
                : null;
    }

    /** Reads standard input to its end if {@code path} is null. Otherwise it reads each writer of that named pipe, and does not return. */
    static void receiveBytes(@Nullable Path path, InputStream standardInput, ByteSpool spool) throws IOException {
        if (isLinuxPipe(path)) {
            try (LinuxPipe pipe = new LinuxPipe(path)) {
                transferAllBytes(spool, path != null, () -> {
                    long startNanos = System.nanoTime();
                    int byteCount = pipe.waitForLines();
                    if (byteCount > 0) {
                        spool.appendBytes(
                                RowChunk.NO_CONNECTION, (file, offset) -> pipe.moveBytes(file, offset, byteCount));
                    } else {
                        spool.recordPoll(startNanos);
                    }
                    return byteCount;
                });
            }
            return;
        }
        try (InputStream stream = path == null ? standardInput : new FileInputStream(path.toFile())) {
            byte[] buffer = new byte[64 << 10];
            transferAllBytes(spool, path != null, () -> {
                spool.recordBlockingRead();
                int byteCount = stream.read(buffer);
                spool.appendBytes(RowChunk.NO_CONNECTION, buffer, Math.max(byteCount, 0));
                return byteCount;
            });
        }
    }

    private static void transferAllBytes(ByteSpool spool, boolean followsWriters, Transfer transfer)
            throws IOException {
        byte[] writerEnd = Input.WRITER_END.getBytes(StandardCharsets.UTF_8);
        boolean hasWriterBytes = false;
        while (!spool.isStopped()) {
            int byteCount = transfer.transferBytes();
            if (byteCount >= 0) {
                hasWriterBytes |= byteCount > 0;
            } else if (followsWriters) {
                spool.appendBytes(RowChunk.NO_CONNECTION, writerEnd, hasWriterBytes ? writerEnd.length : 0);
                hasWriterBytes = false;
                LockSupport.parkNanos(GrowingFileStream.POLL_INTERVAL.toNanos());
            } else {
                return;
            }
        }
    }

    private static boolean isLinuxPipe(@Nullable Path path) throws IOException {
        return isLinux()
                && (path != null || hasProcessInput())
                && ((int) Files.getAttribute(Objects.requireNonNullElse(path, STANDARD_INPUT), "unix:mode")
                                & FILE_TYPE_MASK)
                        == PIPE_FILE_TYPE;
    }

    /** A program that embeds the command may have replaced {@code System.in}. */
    private static boolean hasProcessInput() throws IOException {
        return System.in instanceof FileInputStream stream
                && stream.getFD().equals(FileDescriptor.in)
                && Files.exists(STANDARD_INPUT);
    }
}
