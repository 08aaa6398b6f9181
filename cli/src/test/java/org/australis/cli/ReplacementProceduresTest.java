package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.core.config.ClusterConfig;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.australis.server.NodeServer;
import org.australis.testkit.LoopbackPorts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the operator's commands after the replacement of a query or of a voter's machine. */
@Timeout(180)
class ReplacementProceduresTest {
    private final Map<String, NodeServer> nodes = new HashMap<>();

    @TempDir
    Path directory;

    @BeforeEach
    void startCluster() {
        runCommand(
                        "init",
                        "--nodes-per-region=3",
                        "--first-port",
                        LoopbackPorts.findFreePorts(6).getFirst())
                .assertSuccess();
        List.of("r01-n01", "r01-n02", "r01-n03").forEach(this::startNode);
    }

    @AfterEach
    void stopCluster() {
        nodes.values().forEach(NodeServer::close);
    }

    @Test
    void exportComparesVersionsThatHaveDifferentReplicas() throws Exception {
        executeSql("CREATE TABLE t (ts TIMESTAMP(9)); CREATE STREAM 'a' INTO t; CREATE QUERY q AS SELECT * FROM t")
                .assertSuccess();
        runCommand(
                        "ingest",
                        "t",
                        Files.writeString(directory.resolve("input.csv"), "ts\n2020-01-01T00:00:01Z\n"),
                        "--until=2020-01-02")
                .assertSuccess();
        executeSql("CREATE OR REPLACE QUERY q WITH (replicas = 3) AS SELECT * FROM t")
                .assertSuccess();

        assertThat(runCommand("export", "q", "--compare")
                        .assertSuccess()
                        .output()
                        .lines())
                .hasSize(3)
                .allMatch(line -> line.contains(" of 1 rows"));
    }

    @Test
    void refusedDropOfATableNamesTheQueryAndNotItsVersion() {
        executeSql(
                        "CREATE TABLE t (ts TIMESTAMP(9)); CREATE TABLE u (ts TIMESTAMP(9)); CREATE QUERY q AS SELECT * FROM t;"
                                + " CREATE OR REPLACE QUERY q AS SELECT * FROM u")
                .assertSuccess();

        executeSql("DROP TABLE t").assertFailure("query 'q' reads");
        executeSql("DROP QUERY q PURGE; DROP TABLE t").assertSuccess();
    }

    @Test
    void deadVoterIsReplacedWithoutARestartOfTheOthers() throws Exception {
        executeSql("CREATE TABLE t (ts TIMESTAMP(9))").assertSuccess();
        String voter = "r01-n03";
        nodes.remove(voter).close();
        ClusterDirectory cluster = new ClusterDirectory(directory);
        Directories.deleteRecursively(cluster.getDataDirectory(voter));
        ClusterConfig config = cluster.readConfig();
        int port = LoopbackPorts.findFreePorts(1).getFirst();
        Files.writeString(
                cluster.getConfigFile(),
                Files.readString(cluster.getConfigFile())
                        .replace("port: " + config.getNode(voter).port(), "port: " + port));
        assertThat(cluster.readConfig().getNode(voter).port()).isEqualTo(port);
        startNode(voter);

        runCommand("nodes", "check", "r01-n01", "--wait=60s").assertSuccess();
    }

    private void startNode(String name) {
        nodes.put(name, NodeServer.start(new ClusterDirectory(directory), name));
    }

    private CommandResult executeSql(String sql) {
        return runCommand("sql", "-e", sql);
    }

    private CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + directory))
                .toArray());
    }
}
