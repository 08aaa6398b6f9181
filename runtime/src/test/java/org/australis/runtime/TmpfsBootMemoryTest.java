package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.australis.core.io.BootMemory;
import org.australis.core.io.BootRegisters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TmpfsBootMemoryTest {
    @TempDir
    Path mount;

    @TempDir
    Path disk;

    @Test
    void keepsOneValuePerDataDirectoryUntilThatIsDeleted() throws IOException {
        Path first = Files.createDirectory(disk.resolve("first"));
        Path second = Files.createDirectory(disk.resolve("second"));
        TmpfsBootMemory.open(mount, first).write(new byte[] {1});
        TmpfsBootMemory.open(mount, first).write(new byte[] {2});

        assertThat(TmpfsBootMemory.open(mount, second).read()).isNull();
        assertThat(TmpfsBootMemory.open(mount, first).read()).containsExactly(2);

        Files.delete(first);
        TmpfsBootMemory.open(mount, second);
        assertThat(TmpfsBootMemory.open(mount, Files.createDirectory(first)).read())
                .isNull();
    }

    /** A directory at the path of the value fails its reads and writes, as a lack of file descriptors does. */
    @Test
    void runningProcessKeepsItsValueWhileTheFileCannotBeOpened() throws IOException {
        TmpfsBootMemory.open(mount, disk).write(new byte[] {1});
        BootMemory memory = TmpfsBootMemory.open(mount, disk);
        assertThat(memory.read()).containsExactly(1);
        try (Stream<Path> paths = Files.walk(mount)) {
            Path valuePath =
                    paths.filter(path -> path.endsWith("value")).findFirst().orElseThrow();
            Files.delete(valuePath);
            Files.createDirectory(valuePath);
        }

        assertThat(memory.read()).containsExactly(1);
        memory.write(new byte[] {2});
        assertThat(memory.read()).containsExactly(2);
        assertThat(TmpfsBootMemory.open(mount, disk).read()).isNull();

        memory.write(new byte[] {3});
        assertThat(TmpfsBootMemory.open(mount, disk).read()).containsExactly(3);
    }

    @Test
    void keepsTheLastValueOfEachRegisterUntilItIsDeleted() {
        BootRegisters registers = ((TmpfsBootMemory) TmpfsBootMemory.open(mount, disk)).openRegisters();
        registers.writeValue("kept", new byte[] {1, 2});
        registers.writeValue("kept", new byte[] {3, 4});
        registers.writeValue("deleted", new byte[] {5});
        registers.deleteValue("deleted");
        BootRegisters reopened = ((TmpfsBootMemory) TmpfsBootMemory.open(mount, disk)).openRegisters();

        assertThat(reopened.readValue("kept")).containsExactly(3, 4);
        assertThat(reopened.readValue("deleted")).isNull();
        registers.close();
    }

    @Test
    void keepsNothingWithoutTheMount() {
        assertThat(TmpfsBootMemory.open(mount.resolve("absent"), disk)).isSameAs(BootMemory.NONE);
    }
}
