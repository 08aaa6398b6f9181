package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.core.config.ClusterConfig;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.cluster.Polling;
import org.australis.lab.wan.WanCommand;
import org.australis.lab.wan.WanProfile;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.security.SecretFiles;
import org.australis.server.NodeServer;
import org.australis.testkit.LoopbackPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows docs/deployment.md with real nodes on loopback. */
@Timeout(300)
class DeploymentTest {
    @TempDir
    Path path;

    @Test
    void nodeDirectoriesHoldOnlyTheirOwnKey() throws IOException {
        Path root = initializeDeployment();
        assertThat(listFiles(root.resolve("deploy/client"))).containsExactlyInAnyOrder("cluster.yaml", "ca.crt");
        assertThat(listFiles(root.resolve("deploy/nodes/a")))
                .containsExactlyInAnyOrder(
                        "cluster.yaml",
                        "ca.crt",
                        "admin.token.sha256",
                        "certificates/a.crt",
                        "certificates/a.key",
                        "australis-a.service");
        for (String secret :
                List.of("ca.key", "admin.token", "certificates/b.key", "deploy/nodes/a/certificates/a.key")) {

            assertThat(Files.getPosixFilePermissions(root.resolve(secret)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
        Files.setPosixFilePermissions(
                root.resolve("deploy/nodes/a/certificates/a.key"), PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> startNode(root, "a")).hasMessageContaining("chmod 600");
    }

    @Test
    void tokensAreCreatedListedAndRevokedAndSurviveARenewal() throws IOException {
        Path root = initializeDeployment();
        Path client = root.resolve("deploy/client");
        Path operatorToken = path.resolve("operator.token");
        try (var _ = startNode(root, "a");
                var _ = startNode(root, "b")) {
            runCommand(root, "token create site --role ingest").assertFailure("--sites or --all-sites");
            runCommand(root, "token create site --role ingest --sites 24,25 -o", client.resolve("client.token"))
                    .assertSuccess();
            runCommand(root, "token create site --role read").assertFailure("already exists");
            runCommand(client, "status").assertSuccess();
            runCommand(client, "token list").assertFailure("token 'site' has role ingest for sites [24, 25]");
            runCommand(root, "token revoke admin").assertFailure("cannot revoke itself");
            try (AustralisClient admin = AustralisClient.connect(new ClusterDirectory(root), "east")) {
                assertThatThrownBy(() -> admin.revokeToken("admin")).hasMessageContaining("last admin token");
            }
            runCommand(root, "token create operator --role admin -o", root.resolve("cluster.yaml/token"))
                    .assertFailure("cluster.yaml");
            runCommand(root, "token create operator --role admin -o", operatorToken)
                    .assertSuccess();
            runCommand(client, "token revoke admin --token-file", operatorToken).assertSuccess();
        }
        runCommand(root, "init --update --inventory", path.resolve("inventory.yaml"))
                .assertSuccess();
        try (var _ = startNode(root, "a")) {
            assertThat(runCommand(client, "token list --token-file", operatorToken)
                            .assertSuccess()
                            .output())
                    .isEqualToIgnoringWhitespace("name role sites operator admin site ingest 24,25");
            runCommand(client, "token create ann --role query --token-file", operatorToken)
                    .assertFailure("needs --tables");
            runCommand(client, "token create ann --role query --tables A,b --max-queries 3 --token-file", operatorToken)
                    .assertSuccess();
            assertThat(runCommand(client, "token list --token-file", operatorToken)
                            .output())
                    .contains("query (tables a,b; 3 queries, 0.5 cores, 32 MiB)");
            runCommand(client, "token revoke site --token-file", operatorToken).assertSuccess();
            runCommand(client, "status").assertFailure("revoked");
            runCommand(root, "status").assertFailure("revoked");
        }
        String secret = Files.readString(operatorToken).strip().replaceFirst(".*\\.", "");
        for (String file : listFiles(root)) {
            assertThat(Files.readString(root.resolve(file), StandardCharsets.ISO_8859_1))
                    .as(file)
                    .doesNotContain(secret);
        }

        Files.delete(root.resolve("admin.token"));
        runCommand(root, "init --update --inventory", path.resolve("inventory.yaml"))
                .assertSuccess();
        try (var _ = startNode(root, "a")) {
            runCommand(root, "token revoke operator").assertSuccess();
        }
    }

    @Test
    void nodeIsAddedByAnUpdateAndOmittedOnlyAfterItsRemoval() throws IOException {
        Path root = initializeDeployment();
        Path inventory = path.resolve("inventory.yaml");
        Path largerInventory = Files.writeString(
                path.resolve("larger.yaml"),
                Files.readString(inventory)
                        + "- {name: c, region: east, host: 127.0.0.1, port: %d, http_port: %d}\n"
                                .formatted(LoopbackPorts.findFreePorts(2).toArray()));
        Path mergedInventory = Files.writeString(
                path.resolve("merged.yaml"), Files.readString(inventory).replace("west", "east"));
        runCommand(root, "init --update --inventory", mergedInventory).assertFailure("moves node b from region west");
        runCommand(root, "init --update --inventory", largerInventory).assertSuccess();

        try (var _ = startNode(root, "a");
                var _ = startNode(root, "b");
                var _ = startNode(root, "c");
                AustralisClient client = AustralisClient.connect(new ClusterDirectory(root), "west")) {
            Polling.waitUntil(
                    () -> client.getStatus().nodes().stream()
                                    .filter(ClusterStatus.NodeStatus::ready)
                                    .count()
                            == 3,
                    Duration.ofMinutes(2),
                    () -> "a node is not ready");
            runCommand(root, "nodes check c").assertSuccess();
            runCommand(root, "nodes check a").assertFailure("0 of 1 voters");
            runCommand(root, "nodes drain b").assertFailure("last active node of region west");
            runCommand(root, "init --update --inventory", inventory).assertFailure("omits node c");
            runCommand(root, "nodes drain c").assertSuccess();
            runCommand(root, "nodes remove c").assertSuccess();

            assertThat(runCommand(root, "nodes list").assertSuccess().output())
                    .containsIgnoringWhitespaces("c east removed no 0");
            runCommand(root, "init --update --inventory", inventory).assertSuccess();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            nodes: []                                                                            | at least one node
            nodes: [{name: a, region: r}]                                                        | has no 'host'
            nodes: [{name: ../a, region: r, host: localhost}]                                    | node name is '../a'
            nodes: [{name: a, region: r, hots: localhost}]                                       | hots
            nodes: [{name: a, region: r, host: localhost}, {name: b, region: r, host: localhost}] | is used twice
            """)
    void invalidInventoryIsRefusedWithItsCause(String inventory, String expectedMessage) throws IOException {
        Path file = Files.writeString(path.resolve("inventory.yaml"), inventory);
        runCommand(path.resolve("root"), "init --inventory", file).assertFailure("inventory.yaml", expectedMessage);
        assertThat(path.resolve("root")).doesNotExist();
    }

    @Test
    void configurationWithoutTlsIsRefusedBeyondLoopback() {
        ClusterConfig config = new ClusterConfig(
                List.of(new ClusterConfig.Node("a", "r", "a.invalid", 1, "http://a.invalid:2")),
                List.of("a"),
                Map.of());
        assertThatThrownBy(() -> new ClusterDirectory(path).write(config)).hasMessageContaining("needs TLS");
    }

    @Test
    void localTlsClusterRelaysAroundASplitAndLogsNoSecret() throws Exception {
        LocalClusterOptions options =
                new LocalClusterOptions(3, 1, WanProfile.IDEAL, 1_000_000_000, 256, List.of(), true);
        try (LocalCluster cluster = LocalCluster.start(path, options);
                AustralisClient client = AustralisClient.connect(cluster.getDirectory(), "r01")) {
            cluster.sendWanCommand(new WanCommand.Split(List.of(List.of("r01"), List.of("r03")), false));
            Path log = cluster.getLogFile("r01-n01");
            while (!client.getStatus().nodes().getLast().reachable()
                    || !Files.readString(log).contains("Reaching r03-n01 through r02-n01")) {
                Thread.sleep(100);
            }
            String wrongToken = SecretFiles.generateSecret();
            runCommand(path, "status --token-file", Files.writeString(path.resolve("wrong.token"), wrongToken))
                    .assertFailure("invalid");
            StringBuilder logs = new StringBuilder();
            for (String node : cluster.listNodeNames()) {
                logs.append(Files.readString(cluster.getLogFile(node)));
            }
            assertThat(logs)
                    .contains("the token is invalid")
                    .doesNotContain(wrongToken, cluster.getDirectory().readToken(), "PRIVATE KEY");
        }
    }

    private Path initializeDeployment() throws IOException {
        Path inventory = Files.writeString(path.resolve("inventory.yaml"), """
                nodes:
                - {name: a, region: east, host: 127.0.0.1, port: %d, http_port: %d}
                - {name: b, region: west, host: localhost, port: %d, http_port: %d}
                """.formatted(
                        LoopbackPorts.findFreePorts(4).toArray()));
        runCommand(path.resolve("root"), "init --inventory", inventory).assertSuccess();
        return path.resolve("root");
    }

    private static NodeServer startNode(Path root, String name) {
        return NodeServer.start(
                new ClusterDirectory(root.resolve("deploy/nodes").resolve(name)), name);
    }

    private static CommandResult runCommand(Path cluster, String command, Path... files) {
        return CommandResult.runCommand(
                Stream.of(List.of(command.split(" ")), List.of(files), List.of("--cluster", cluster))
                        .flatMap(List::stream)
                        .toArray());
    }

    private static List<String> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile)
                    .map(file -> directory.relativize(file).toString())
                    .toList();
        }
    }
}
