package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterDirectoryTest {
    private static final String YAML = """
            nodes:
            - {name: a, region: r01, host: 127.0.0.1, port: 7400, url: "http://127.0.0.1:7401"}
            - {name: b, region: r02, host: 127.0.0.1, port: 7402, url: "http://127.0.0.1:7403"}
            catalog_voters: [a]
            """;

    @TempDir
    Path path;

    @Test
    void writesTheConfigAndKeepsAnOwnerOnlyToken() throws IOException {
        ClusterDirectory directory = new ClusterDirectory(path.resolve("new"));
        ClusterConfig config = new ClusterConfig(
                List.of(new ClusterConfig.Node("a", "01", "127.0.0.1", 1, "http://127.0.0.1:2")
                        .withCapacity(4096, 2)
                        .withRoles(NodeRole.INGEST, NodeRole.WORKER)),
                List.of("a"),
                Map.of("01", 3));
        directory.write(config);
        String token = directory.readToken();
        directory.write(config);

        assertThat(directory.readConfig()).isEqualTo(config);
        assertThat(directory.getConfigFile()).content().contains("heap_mib: 4096", "ingest");
        assertThat(directory.readToken()).isEqualTo(token).hasSize(64);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.getTokenFile())))
                .isEqualTo("rw-------");
    }

    @Test
    void socksPortsAreOptional() throws IOException {
        assertThat(readConfig(YAML).socksPorts()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            port: 7402          | port: many   | cluster.yaml:3:
            port: 7402          | port: 70000  | 'port' of node 'b' is 70000
            name: b             | name: b, heap_mib: 4 | 'heap_mib' of node 'b' is 4; expected at least 64
            name: b             | name: b, heap_mib: 4g | from String "4g"
            name: b             | name: b, cores: 0 | 'cores' of node 'b' is 0
            name: b             | name: b, roles: [~] | 'roles' of node 'b' has an empty item
            name: b             | name: b, roles: [head] | from String "head"
            name: b             | name: a      | node 'a' is listed twice
            name: b             | name: ../b   | node name is '../b'
            region: r02         | region: ~    | region of node 'b' is 'null'
            [a]                 | [c]          | catalog voter 'c' is not a node
            catalog_voters: [a] | voters: [a]  | Unrecognized field "voters"
            """, quoteCharacter = '`')
    void namesTheFileAndTheCauseOfAnError(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readConfig(YAML.replace(original, replacement)))
                .isInstanceOf(AustralisException.class)
                .hasMessageContainingAll("cluster.yaml", expectedMessage);
    }

    @Test
    void refusesAMissingOrEmptyFile() {
        assertThatThrownBy(new ClusterDirectory(path)::readConfig).hasMessageContaining("it has no cluster.yaml");
        assertThatThrownBy(() -> readConfig("")).isInstanceOf(AustralisException.class);
    }

    private ClusterConfig readConfig(String text) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(path);
        Files.writeString(directory.getConfigFile(), text);
        return directory.readConfig();
    }
}
