package org.australis.connectors.ingest;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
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
final class LineFiles {
    private LineFiles() {}

    /** Returns when {@code lines} would survive a power loss. It first ends a line that a crash has cut. */
    static synchronized void appendLines(Path path, List<String> lines) throws IOException {
        if (lines.isEmpty()) {
            return;
        }
        Path directory = Objects.requireNonNull(path.toAbsolutePath().getParent());
        Directories.createPrivate(directory);
        try (FileChannel channel = FileChannel.open(
                        path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
                FileLock _ = channel.lock();
                FileChannel directoryChannel = FileChannel.open(directory)) {
            long size = channel.size();
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            boolean isCut = size > 0 && channel.read(lastByte, size - 1) == 1 && lastByte.get(0) != '\n';
            ByteBuffer bytes = StandardCharsets.UTF_8.encode((isCut ? "\n" : "") + String.join("\n", lines) + "\n");
            while (bytes.hasRemaining()) {
                channel.write(bytes, size + bytes.position());
            }
            channel.force(true);
            directoryChannel.force(true);
        }
    }

    /** An absent file has no lines. */
    static synchronized void visitLines(Path path, Consumer<String> visitor) throws IOException {
        if (Files.exists(path)) {
            // Unlike Files.lines, this reader accepts a character that a crash has cut.
            try (BufferedReader reader =
                    new BufferedReader(new InputStreamReader(Files.newInputStream(path), StandardCharsets.UTF_8))) {
                reader.lines().forEach(visitor);
            }
        }
    }
}
