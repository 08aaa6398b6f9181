package org.australis.connectors.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.australis.runtime.Directories;

/** Text files that several processes append to. The methods exclude each other, since closing a file releases its POSIX lock. */
public final class LineFiles {
    private LineFiles() {}

    /**
     * Returns when {@code lines} would survive a power loss. It first ends a line that a crash has cut. The lines are one
     * append, which the kernel does not interleave, so the lock is shared and a paused writer blocks no other. It waits
     * only for a program that has locked the file exclusively.
     */
    public static synchronized void appendLines(Path path, List<String> lines) throws IOException {
        if (lines.isEmpty()) {
            return;
        }
        Path directory = Objects.requireNonNull(path.toAbsolutePath().getParent());
        Directories.createPrivate(directory);
        byte[] bytes = ("\n" + String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8);
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                FileChannel readChannel = FileChannel.open(path);
                FileLock _ = readChannel.lock(0, Long.MAX_VALUE, true);
                FileChannel directoryChannel = FileChannel.open(directory)) {
            long size = channel.size();
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            boolean isCut = size > 0 && readChannel.read(lastByte, size - 1) == 1 && lastByte.get(0) != '\n';
            int offset = isCut ? 0 : 1;
            writeFully(channel, ByteBuffer.wrap(bytes).position(offset));
            if (!isCut && channel.size() != size + bytes.length - offset) {
                // A writer that was killed since the check may have left a cut line, which the first line has
                // continued.
                String tail = new String(
                        Channels.newInputStream(readChannel.position(size)).readAllBytes(), StandardCharsets.UTF_8);
                if (tail.lines().noneMatch(lines.getFirst()::equals)) {
                    writeFully(channel, StandardCharsets.UTF_8.encode("\n" + lines.getFirst() + "\n"));
                }
            }
            channel.force(true);
            directoryChannel.force(true);
        }
    }

    private static void writeFully(FileChannel channel, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
    }

    /** An absent file has no lines. */
    public static synchronized void visitLines(Path path, Consumer<String> visitor) throws IOException {
        if (Files.exists(path)) {
            // Unlike Files.lines, this reader accepts a character that a crash has cut.
            try (BufferedReader reader =
                    new BufferedReader(new InputStreamReader(Files.newInputStream(path), StandardCharsets.UTF_8))) {
                reader.lines().forEach(visitor);
            }
        }
    }
}
