package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.australis.server.NodeServer;
import org.australis.testkit.LoopbackPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BenchDurabilityCommandTest {
    @TempDir
    Path directory;

    @Test
    void passesAcrossARestartOfTheLoadAndFailsAfterALossOfData() throws Exception {
        int firstPort = LoopbackPorts.findFreePorts(2).getFirst();
        CommandResult.runCommand("init", "--nodes-per-region", 1, "--first-port", firstPort, "--cluster", directory)
                .assertSuccess();
        ClusterDirectory cluster = new ClusterDirectory(directory);
        try (NodeServer _ = NodeServer.start(cluster, "r01-n01")) {
            runLoad("spool", "200ms");
            runLoad("spool", "100ms");
            assertThat(runStep("verify").assertSuccess().output())
                    .contains("PASS: rows spooled 3000, acknowledged 3000, in the record 3000");
        }

        Directories.deleteRecursively(cluster.getDataDirectory("r01-n01"));
        try (NodeServer _ = NodeServer.start(cluster, "r01-n01")) {
            runLoad("other-spool", "40ms");
            CommandResult result = runStep("verify");
            assertThat(result.exitCode()).isEqualTo(1);
            assertThat(result.output()).contains("FAIL", "in the record 400", "segments lost or changed 15");
        }
    }

    private void runLoad(String spool, String duration) {
        runStep("load", "--spool", directory.resolve(spool), "--duration", duration)
                .assertSuccess();
    }

    private CommandResult runStep(String step, Object... arguments) {
        return CommandResult.runCommand(Stream.concat(
                        Stream.of(
                                "bench",
                                "durability",
                                step,
                                "--cluster",
                                directory,
                                "--ledger",
                                directory.resolve("ledger")),
                        Arrays.stream(arguments))
                .toArray());
    }
}
