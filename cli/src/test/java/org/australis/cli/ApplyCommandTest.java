package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplyCommandTest extends SingleNodeFixture {
    @Test
    void directoryContributesItsVisibleScripts(@TempDir Path scripts) throws IOException {
        runCommand("apply", scripts).assertFailure("has no *.sql file");
        Files.writeString(
                Files.createDirectory(scripts.resolve("queries")).resolve("q.sql"),
                "CREATE QUERY q AS SELECT n FROM t -- No newline follows.");
        Files.writeString(scripts.resolve("schema.sql"), "CREATE TABLE t (ts TIMESTAMP(6), n INT)");
        Files.writeString(scripts.resolve(".schema.sql"), "not SQL");
        Files.writeString(scripts.resolve("README.md"), "not SQL");
        assertThat(runCommand("apply", scripts, "--dry-run").assertSuccess().output())
                .isEqualTo("would create table t\nwould create query q\nto change: 2, unchanged: 0\n");
        assertThat(runCommand("apply", scripts).assertSuccess().output()).endsWith("changed: 2, unchanged: 0\n");
        assertThat(runCommand("apply", scripts).assertSuccess().output()).isEqualTo("changed: 0, unchanged: 2\n");
    }

    @Test
    void versionNeedsNoCluster() {
        assertThat(CommandResult.runCommand("--version").assertSuccess().output())
                .startsWith("australis ");
    }
}
