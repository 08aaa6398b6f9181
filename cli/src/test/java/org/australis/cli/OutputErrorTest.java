package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
class OutputErrorTest {
    @Test
    void commandFailsIfItsOutputCannotBeWritten() throws Exception {
        Process process = new ProcessBuilder(CommandProcess.createCommand(List.of(), Main.class, "status", "--help"))
                .redirectOutput(new File("/dev/full"))
                .start();

        assertThat(new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("cannot write to standard output");
        assertThat(process.waitFor()).isEqualTo(1);
    }
}
