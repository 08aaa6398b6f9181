package org.australis.connectors.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class FileIdentityTest {
    /** The roots of these two file systems both have inode 1. */
    @Test
    void equalInodesOfTwoFileSystemsAreDifferentFiles() throws IOException {
        FileIdentity first = FileIdentity.readIdentity(Path.of("/proc"));
        FileIdentity second = FileIdentity.readIdentity(Path.of("/sys"));
        assumeTrue(first != null && second != null && first.inode() == second.inode());
        assertThat(first).isNotEqualTo(second).isEqualTo(FileIdentity.readIdentity(Path.of("/proc/.")));
    }
}
