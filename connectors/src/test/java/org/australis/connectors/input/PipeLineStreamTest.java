package org.australis.connectors.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(30)
class PipeLineStreamTest {
    private Path path;

    @BeforeEach
    void createPipe(@TempDir Path directory) throws Exception {
        path = directory.resolve("pipe");
        new ProcessBuilder("mkfifo", path.toString()).start().waitFor();
    }

    @Test
    void theNextReaderGetsTheStartOfAnIncompleteLine() throws IOException {
        try (InputStream second = new PipeLineStream(path, new ReadActivity())) {
            try (OutputStream producer = Files.newOutputStream(path)) {
                try (InputStream first = new PipeLineStream(path, new ReadActivity())) {
                    writeText(producer, "1\n12");
                    assertThat(first.read(new byte[100])).isEqualTo(2);
                    writeText(producer, "34");
                    assertThat(first.available()).isZero();
                }
                writeText(producer, "600\n7");
            }
            assertThat(second).hasContent("1234600\n7");
        }
    }

    @Test
    void linesBeyondTheCapacityOfThePipeDoNotBlockTheProducer() throws Exception {
        String text = "a\n" + "b".repeat(300_000) + "\n" + "c".repeat(3_000_000) + "\n";
        FutureTask<Boolean> production = new FutureTask<>(() -> {
            try (OutputStream producer = Files.newOutputStream(path)) {
                // Each such write occupies a page of the pipe, but fills only half of it.
                for (int offset = 0; offset < text.length(); offset += 2049) {
                    writeText(producer, text.substring(offset, Math.min(text.length(), offset + 2049)));
                }
            }
            return true;
        });
        try (InputStream stream = new PipeLineStream(path, new ReadActivity())) {
            Thread.ofPlatform().daemon().start(production);
            assertThat(stream.readAllBytes()).isEqualTo(text.getBytes(StandardCharsets.UTF_8));
        }
        assertThat(production.get()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "N119", withExceptions = AssertionError.class)
    void anIncompleteLineStaysInThePipeOutsideLinux() throws IOException {
        String systemName = System.getProperty("os.name");
        try (FileChannel producer = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            producer.write(StandardCharsets.UTF_8.encode("1\n12"));
            System.setProperty("os.name", "FreeBSD");
            try (InputStream stream = Input.openStream(path, new ReadActivity())) {
                assertThat(stream.read(new byte[100])).isEqualTo(2);
            }
        } finally {
            System.setProperty("os.name", systemName);
        }
    }

    private static void writeText(OutputStream stream, String text) throws IOException {
        stream.write(text.getBytes(StandardCharsets.UTF_8));
    }
}
