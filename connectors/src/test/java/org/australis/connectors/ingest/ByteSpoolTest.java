package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.australis.connectors.input.LinuxPipe;
import org.australis.connectors.input.TextPosition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(30)
class ByteSpoolTest {
    @TempDir
    Path directory;

    /** One thread receives all connections, so it would otherwise block the one that is being read. */
    @Test
    void theLossOfAWaitingConnectionIsStoredInAFullSpool() throws IOException {
        try (RandomAccessFile backlog =
                new RandomAccessFile(directory.resolve("0-0.raw").toFile(), "rw")) {
            backlog.setLength(256 << 20);
        }
        ByteSpool spool = new ByteSpool(directory, _ -> {});
        long connection = spool.openConnection();
        spool.appendBytes(connection, new byte[] {'1'}, 1);
        assertThat(spool.canAppendBytes(connection)).isFalse();
        spool.reportLoss(connection, "reset");
        spool.endConnection(connection);
        assertThat(spool.openStream(connection, 0).readAllBytes()).asString().endsWith("reset\n");
    }

    /** The second writer keeps the pipe open throughout, so the reader sees no end of the first. */
    @Test
    void anotherWriterDoesNotCompleteTheLineOfOneThatHasClosedThePipe() throws Exception {
        Path path = createPipe();
        try (LinuxPipe pipe = new LinuxPipe(path);
                OutputStream second = Files.newOutputStream(path)) {
            try (OutputStream first = Files.newOutputStream(path)) {
                first.write('4');
                assertThat(pipe.waitForLines()).isZero();
            }
            second.write("41\n5\n".getBytes(StandardCharsets.UTF_8));
            assertThat(pipe.moveBytes(Files.createFile(directory.resolve("moved")), 0, pipe.waitForLines()))
                    .isEqualTo(3);
            assertThat(pipe.waitForLines()).isEqualTo(LinuxPipe.BROKEN_LINE);
            assertThat(pipe.waitForLines()).isEqualTo(3);
        }
    }

    /** The reader looks only after the close, as it usually does. */
    @Test
    void anotherWriterDoesNotCompleteAFragmentThatIsFirstSeenAfterItsClose() throws Exception {
        Path path = createPipe();
        Path moved = Files.createFile(directory.resolve("moved"));
        try (LinuxPipe pipe = new LinuxPipe(path);
                OutputStream second = Files.newOutputStream(path)) {
            Files.writeString(path, "3\n4");
            assertThat(pipe.moveBytes(moved, 0, pipe.waitForLines())).isEqualTo(2);
            assertThat(pipe.waitForLines()).isZero();
            Thread.sleep(1001);
            assertThat(pipe.waitForLines()).isZero();
            second.write("41\n5\n".getBytes(StandardCharsets.UTF_8));
            assertThat(pipe.moveBytes(moved, 2, pipe.waitForLines())).isEqualTo(3);
            assertThat(pipe.waitForLines()).isEqualTo(LinuxPipe.BROKEN_LINE);
            assertThat(pipe.waitForLines()).isEqualTo(3);
        }
    }

    /** The write blocks within a line, and its event follows only when it returns. */
    @Test
    void aCloseBeforeAWriteThatExceedsThePipeBreaksNoLine() throws Exception {
        Path path = createPipe();
        Path moved = Files.createFile(directory.resolve("moved"));
        byte[] text = "123456\n".repeat(20_000).getBytes(StandardCharsets.UTF_8);
        try (LinuxPipe pipe = new LinuxPipe(path);
                FileInputStream observer = openWithWriter(path);
                OutputStream writer = Files.newOutputStream(path)) {
            Files.newOutputStream(path).close();
            Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
                writer.write(text);
                return true;
            }));
            while (observer.available() == 0) {
                Thread.sleep(1);
            }
            for (int offset = 0; offset < text.length; ) {
                int byteCount = pipe.waitForLines();
                assertThat(byteCount).isNotNegative();
                offset += byteCount == 0 ? 0 : pipe.moveBytes(moved, offset, byteCount);
            }
        }
    }

    /** A reader's open blocks until the pipe has a writer. */
    private static FileInputStream openWithWriter(Path path) throws IOException {
        try (OutputStream _ = Files.newOutputStream(path)) {
            return new FileInputStream(path.toFile());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "71\n"})
    void aLineFeedThatAnotherProgramReadsIsMissed(String laterText) throws Exception {
        Path path = createPipe();
        try (LinuxPipe pipe = new LinuxPipe(path);
                FileChannel other = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            other.write(StandardCharsets.UTF_8.encode("\n"));
            assertThat(pipe.waitForLinesAfter(1)).isZero();
            other.write(StandardCharsets.UTF_8.encode(laterText));
            other.read(ByteBuffer.allocate(1));
            assertThat(pipe.waitForLinesAfter(1)).isEqualTo(LinuxPipe.FOREIGN_READ);
        }
    }

    @Test
    void anEarlierCloseOfAnotherWriterBreaksNoLine() throws Exception {
        Path path = createPipe();
        try (LinuxPipe pipe = new LinuxPipe(path);
                OutputStream second = Files.newOutputStream(path)) {
            Files.writeString(path, "3\n");
            second.write('4');
            assertThat(pipe.moveBytes(Files.createFile(directory.resolve("moved")), 0, pipe.waitForLines()))
                    .isEqualTo(2);
            assertThat(pipe.waitForLines()).isZero();
            second.write("1\n".getBytes(StandardCharsets.UTF_8));
            assertThat(pipe.waitForLines()).isEqualTo(3);
        }
    }

    @Test
    void aWriterMayCompleteItsOwnLineAndCloseThePipe() throws Exception {
        Path path = createPipe();
        try (LinuxPipe pipe = new LinuxPipe(path)) {
            try (OutputStream writer = Files.newOutputStream(path)) {
                writer.write('4');
                assertThat(pipe.waitForLines()).isZero();
                writer.write("1\n".getBytes(StandardCharsets.UTF_8));
            }
            assertThat(pipe.waitForLines()).isEqualTo(3);
        }
    }

    /** The bytes and the events equal those of two writers of whole lines, "441" and "5". */
    @Test
    @ExpectedToFail(value = "U15", withExceptions = AssertionError.class)
    void aFragmentThatTheReaderHasNotSeenIsNotJoinedEither() throws Exception {
        Path path = createPipe();
        try (LinuxPipe pipe = new LinuxPipe(path);
                OutputStream second = Files.newOutputStream(path)) {
            Files.writeString(path, "4");
            second.write("41\n5\n".getBytes(StandardCharsets.UTF_8));
            assertThat(pipe.waitForLines()).isLessThan(4);
        }
    }

    @Test
    void theNextReaderOfAPipeGetsTheStartOfAnIncompleteLine() throws Exception {
        Path pipe = createPipe();
        try (FileChannel producer = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteSpool first = startReceiving(pipe);
            producer.write(StandardCharsets.UTF_8.encode("1\n12"));
            assertThat(first.openStream(0, 0).read(new byte[100])).isEqualTo(2);
            first.stopWriting();
            producer.write(StandardCharsets.UTF_8.encode("34\n"));
            ByteSpool second = startReceiving(pipe);
            assertThat(second.openStream(0, 0).readNBytes(7)).asString().isEqualTo("1\n1234\n");
            second.stopWriting();
        }
    }

    @Test
    void linesBeyondTheCapacityOfThePipeDoNotBlockTheProducer() throws Exception {
        byte[] text =
                ("a\n" + "b".repeat(300_000) + "\n" + "c".repeat(3_000_000) + "\n").getBytes(StandardCharsets.UTF_8);
        Path pipe = createPipe();
        ByteSpool spool = startReceiving(pipe);
        try (OutputStream producer = Files.newOutputStream(pipe)) {
            // Each such write occupies a page of the pipe, but fills only half of it.
            for (int offset = 0; offset < text.length; offset += 2049) {
                producer.write(text, offset, Math.min(text.length - offset, 2049));
            }
        }
        assertThat(spool.openStream(0, 0).readNBytes(text.length)).isEqualTo(text);
        spool.stopWriting();
    }

    @Test
    void aLaterRunReadsTheBytesThatAreNotReleased() throws IOException {
        byte[] block = new byte[5 << 20];
        new Random(1).nextBytes(block);
        ByteSpool spool = new ByteSpool(directory, _ -> {});
        spool.appendBytes(spool.openConnection(), block, 10);
        long connection = spool.openConnection();
        for (int index = 0; index < 5; index++) {
            spool.appendBytes(connection, block, block.length);
        }
        ReadState state = new ReadState(
                Map.of(connection, new TextPosition(3L * block.length, 0, "", "")), 2, DisorderFilter.State.INITIAL);
        spool.releaseBytes(state);
        assertThat(directory.toFile().list()).hasSize(2);

        ByteSpool recovered = new ByteSpool(directory, _ -> {});
        recovered.stopWriting();
        assertThat(recovered.listUnreadConnections(state)).containsExactly(connection);
        InputStream stream = recovered.openStream(connection, 3L * block.length);
        assertThat(stream.readNBytes(block.length)).isEqualTo(block);
        assertThat(stream.readAllBytes()).isEqualTo(block);
    }

    private Path createPipe() throws Exception {
        Path pipe = directory.resolve("pipe");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        return pipe;
    }

    private ByteSpool startReceiving(Path pipe) throws IOException {
        ByteSpool spool = new ByteSpool(directory, _ -> {});
        Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
            Pipes.receiveBytes(pipe, InputStream.nullInputStream(), spool);
            return true;
        }));
        return spool;
    }
}
