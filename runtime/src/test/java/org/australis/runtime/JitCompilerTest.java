package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class JitCompilerTest {
    private static final Path OWN_STATUS = Path.of("/proc/thread-self/stat");

    @Test
    void onlyTheNamedThreadGetsALowerPriority() throws IOException, InterruptedException, ExecutionException {
        assumeTrue(Files.isReadable(OWN_STATUS));
        int initialValue = readNiceValue();
        try (ExecutorService executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("fake compiler").factory())) {
            assertThat(executor.submit(JitCompilerTest::readNiceValue).get()).isEqualTo(initialValue);

            JitCompiler.lowerThreadPriorities("fake comp");

            assertThat(executor.submit(JitCompilerTest::readNiceValue).get())
                    .isEqualTo(Math.min(19, initialValue + JitCompiler.NICE_INCREMENT));
            assertThat(readNiceValue()).isEqualTo(initialValue);
        }
    }

    private static int readNiceValue() throws IOException {
        String status = Files.readAllLines(OWN_STATUS).getFirst();
        return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
