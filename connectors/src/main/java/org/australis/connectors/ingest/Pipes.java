package org.australis.connectors.ingest;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.australis.connectors.follow.FileIdentity;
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

    /** Returns the keys with which the readers of the named pipe {@code path}, which may be replaced, or of standard input exclude each other. */
    static List<String> listLockKeys(@Nullable Path path) throws IOException {
        if (path != null) {
            return List.of("the pipe " + path.toRealPath(), "the pipe " + Files.getAttribute(path, "fileKey"));
        }
        return isLinuxPipe(null) ? List.of("the pipe " + Files.getAttribute(STANDARD_INPUT, "fileKey")) : List.of();
    }

    /** Reads standard input to its end if {@code path} is null. Otherwise it reads each writer of that named pipe, and does not return. */
    static void receiveBytes(@Nullable Path path, InputStream standardInput, ByteSpool spool) throws IOException {
        if (isLinuxPipe(path)) {
            while (spliceBytes(path, spool)) {
                if (!isLinuxPipe(path)) {
                    throw new IOException(path + " is no longer a named pipe");
                }
            }
            return;
        }
        try (InputStream stream = path == null ? standardInput : new FileInputStream(path.toFile())) {
            byte[] buffer = new byte[64 << 10];
            for (boolean hasWriterBytes = false; !spool.isStopped(); ) {
                spool.recordBlockingRead();
                int byteCount = stream.read(buffer);
                if (byteCount >= 0) {
                    spool.appendBytes(RowChunk.NO_CONNECTION, buffer, byteCount);
                } else if (path == null) {
                    return;
                } else {
                    endWriter(spool, hasWriterBytes);
                }
                hasWriterBytes = byteCount >= 0;
            }
        }
    }

    /** Returns true once the pipe has no writer and another file has {@code path}. Until then, that file's writer may be blocked. */
    private static boolean spliceBytes(@Nullable Path path, ByteSpool spool) throws IOException {
        FileIdentity identity = path == null ? null : FileIdentity.readIdentity(path);
        try (LinuxPipe pipe = new LinuxPipe(path)) {
            for (boolean hasWriterBytes = false; !spool.isStopped(); ) {
                long startNanos = System.nanoTime();
                int byteCount = pipe.waitForLines();
                if (byteCount > 0) {
                    spool.appendBytes(
                            RowChunk.NO_CONNECTION, true, (file, offset) -> pipe.moveBytes(file, offset, byteCount));
                    hasWriterBytes = true;
                    continue;
                } else if (byteCount < 0 && path == null) {
                    return false;
                } else if (byteCount < 0) {
                    endWriter(spool, hasWriterBytes);
                    hasWriterBytes = false;
                }
                FileIdentity currentIdentity = path == null ? null : FileIdentity.readIdentity(path);
                if (Objects.equals(currentIdentity, identity) && byteCount != LinuxPipe.BROKEN_LINE) {
                    spool.recordPoll(startNanos);
                } else if (currentIdentity != null && byteCount == LinuxPipe.NO_WRITER) {
                    return true;
                }
            }
        }
        return false;
    }

    private static void endWriter(ByteSpool spool, boolean hasWriterBytes) throws IOException {
        byte[] writerEnd = Input.WRITER_END.getBytes(StandardCharsets.UTF_8);
        spool.appendBytes(RowChunk.NO_CONNECTION, writerEnd, hasWriterBytes ? writerEnd.length : 0);
        LockSupport.parkNanos(GrowingFileStream.POLL_INTERVAL.toNanos());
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
