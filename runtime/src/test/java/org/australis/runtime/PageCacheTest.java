package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class PageCacheTest {
    private static final int PART_BYTES = 4 << 20;

    @TempDir
    Path directory;

    @Test
    void evictsOnlyTheRangeAndKeepsTheContent() throws IOException {
        assumeFalse(Files.getFileStore(directory).type().equals("tmpfs"), "tmpfs has no copy on a disk");
        byte[] bytes = new byte[2 * PART_BYTES];
        new Random(1).nextBytes(bytes);
        Path path = Files.write(directory.resolve("file"), bytes);
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
                Arena arena = Arena.ofConfined()) {
            channel.force(true);

            PageCache.evictPages(path, PART_BYTES);

            MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, bytes.length, arena);
            assertThat(mapping.asSlice(0, PART_BYTES).isLoaded()).isFalse();
            assertThat(mapping.asSlice(PART_BYTES).isLoaded()).isTrue();
        }
        assertThat(path).hasBinaryContent(bytes);
    }

    @Test
    void createsNoMissingFile() {
        PageCache.evictPages(directory.resolve("missing"), PART_BYTES);

        assertThat(directory).isEmptyDirectory();
    }
}
