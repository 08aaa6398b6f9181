package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The open file, with row 2, has replaced its predecessor, with row 1, as {@code live.1}. */
class SuccessorDetectorTest {
    private static final long START_MILLIS = 2000;

    @TempDir
    Path directory;

    private SuccessorDetector detector;

    @BeforeEach
    void rotateOpenFile() throws IOException {
        Path olderFile = Files.writeString(directory.resolve("live.1"), "1\n");
        Files.setLastModifiedTime(olderFile, FileTime.fromMillis(START_MILLIS - 1000));
        Path path = Files.writeString(directory.resolve("live"), "2\n");
        RotationScan scan = RotationScan.createInitial(START_MILLIS, List.of(olderFile));
        detector = new SuccessorDetector(
                directory, path, Files.readAttributes(path, BasicFileAttributes.class), START_MILLIS, () -> scan);
        Files.delete(olderFile);
        Files.move(path, olderFile);
        Files.createFile(path);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1\n", "2\n", ""})
    void compressedCopyIsNoSuccessor(String content) throws IOException {
        Files.write(directory.resolve("live.2.gz"), compressText(content));
        assertThat(detector.mayHaveSuccessor()).isFalse();
        assertThat(detector.hasSuccessorSince(START_MILLIS)).isFalse();
    }

    @Test
    void incompleteCompressedCopyIsNoSuccessor() throws IOException {
        Files.setLastModifiedTime(Files.writeString(directory.resolve("live.3"), "0\n0\n"), FileTime.fromMillis(500));
        byte[] bytes = compressText("0\n0\n");
        for (int byteCount = 0; byteCount <= bytes.length; byteCount++) {
            Files.write(directory.resolve("live.4.gz"), Arrays.copyOf(bytes, byteCount));
            assertThat(detector.hasSuccessorSince(START_MILLIS)).isFalse();
        }
    }

    @Test
    void fileThatCannotBeComparedIsNoSuccessor() throws IOException {
        Files.writeString(directory.resolve("live.2.xz"), "7zXZ");
        assertThat(detector.hasSuccessorSince(START_MILLIS)).isFalse();
    }

    @Test
    void fileOlderThanTheLastWriteIsNoSuccessor() throws IOException {
        Files.setLastModifiedTime(
                Files.writeString(directory.resolve("live.77"), "7\n"), FileTime.fromMillis(START_MILLIS + 1000));
        assertThat(detector.hasSuccessorSince(START_MILLIS)).isFalse();
    }

    @Test
    void fileWithNewContentIsASuccessor() throws IOException {
        assertThat(detector.hasSuccessorSince(START_MILLIS)).isFalse();
        Files.write(directory.resolve("live.0.gz"), compressText("3\n"));
        assertThat(detector.hasSuccessorSince(START_MILLIS)).isTrue();
    }

    @Test
    void newContentStopsTheClockDespiteALaterWriteToTheOpenFile() throws IOException {
        assertThat(detector.mayHaveSuccessor()).isFalse();
        Files.setLastModifiedTime(
                Files.writeString(directory.resolve("live.0"), "3\n"), FileTime.fromMillis(START_MILLIS + 1000));
        assertThat(detector.mayHaveSuccessor()).isTrue();
    }

    @Test
    void onlyASecondFileThatCannotBeComparedStopsTheClock() throws IOException {
        Files.writeString(directory.resolve("live.2.xz"), "7zXZ");
        Path successor = Files.writeString(directory.resolve("successor"), "7zXZ");
        Files.delete(directory.resolve("live.1"));
        assertThat(detector.mayHaveSuccessor()).isFalse();
        Files.move(successor, directory.resolve("live.1.xz"));
        assertThat(detector.mayHaveSuccessor()).isTrue();
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }
}
