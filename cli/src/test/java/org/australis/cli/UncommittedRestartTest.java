package org.australis.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.australis.core.config.ClusterConfig;
import org.australis.runtime.ClusterDirectory;
import org.australis.server.NodeServer;
import org.australis.testkit.LoopbackPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An agent that restarts while its partition logs segments but cannot commit them, as during a split. */
@Timeout(90)
class UncommittedRestartTest {
    @Test
    void liveRowsFollowTheRepeatedOnesWithoutACommit(@TempDir Path directory) throws Exception {
        Iterator<Integer> ports = LoopbackPorts.findFreePorts(4).iterator();
        List<String> names = List.of("n0", "n1");
        ClusterDirectory cluster = new ClusterDirectory(directory);
        cluster.write(new ClusterConfig(
                names.stream()
                        .map(name -> new ClusterConfig.Node(
                                name, "r01", "127.0.0.1", ports.next(), "http://127.0.0.1:" + ports.next()))
                        .toList(),
                List.of("n1"),
                Map.of()));
        Path file = Files.writeString(directory.resolve("live.csv"), "ts\n2026-01-01\n2026-01-02\n");
        Object[] command = {"ingest", "t", file, "--follow", "--cluster", directory};
        try (NodeServer _ = NodeServer.start(cluster, "n0")) {
            try (NodeServer _ = NodeServer.start(cluster, "n1")) {
                CommandResult.runCommand(
                                "sql",
                                "--cluster",
                                directory,
                                "-e",
                                "CREATE TABLE t (ts TIMESTAMP(6)); CREATE STREAM 's' INTO t")
                        .assertSuccess();
                try (CommandProcess agent = new CommandProcess(directory, Main.class, command)) {
                    agent.waitForOutput("acknowledged 1");
                }
            }
            try (CommandProcess agent = new CommandProcess(directory, Main.class, command)) {
                for (int day = 3; day <= 4; day++) {
                    SingleNodeFixture.appendText(file, "2026-01-0" + day + "\n");
                    agent.waitForOutput("rows read " + day + ", sent " + (day - 1) + ", acknowledged [01]");
                }
            }
        }
    }
}
