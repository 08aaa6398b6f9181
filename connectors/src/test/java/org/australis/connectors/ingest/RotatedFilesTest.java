package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RotatedFilesTest {
    @Test
    @ExpectedToFail(value = "N540", withExceptions = AssertionError.class)
    void compressedCopyOfAnOlderFileIsNoSuccessor(@TempDir Path directory) throws IOException {
        long startMillis = 2000;
        Path olderFile = Files.writeString(directory.resolve("live.1"), "1\n");
        Files.setLastModifiedTime(olderFile, FileTime.fromMillis(startMillis - 1000));
        Path path = Files.writeString(directory.resolve("live"), "2\n");
        BasicFileAttributes openAttributes = Files.readAttributes(path, BasicFileAttributes.class);

        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(directory.resolve("live.2.gz")))) {
            Files.copy(olderFile, output);
        }
        Files.delete(olderFile);
        Files.move(path, olderFile);
        Files.createFile(path);

        assertThat(RotatedFiles.hasOtherFileSince(directory, path, openAttributes, startMillis))
                .isFalse();
    }
}
