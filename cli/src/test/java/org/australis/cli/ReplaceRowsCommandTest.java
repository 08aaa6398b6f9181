package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplaceRowsCommandTest extends SingleNodeFixture {
    @Test
    void onlyValidRowsReplaceThoseOfAReferenceTable() {
        createTable("hits", 1);
        runCommand("sql", "-e", "CREATE REFERENCE TABLE known (n INT)").assertSuccess();
        runWithInput("n\n1\n", "ingest", "known", "--replace").assertSuccess();
        runCommand("sql", "-e", "CREATE QUERY tagged AS SELECT hits.n FROM hits JOIN known ON hits.n = known.n")
                .assertSuccess();

        runWithInput("n\n2\n", "ingest", "known").assertFailure("--replace");
        runWithInput("n\n", "ingest", "known", "--replace").assertFailure("the input has no row");
        runWithInput("n\n2\nx\n", "ingest", "known", "--replace").assertFailure("line 3");
        runWithInput("n\n2\n", "ingest", "hits", "--replace").assertFailure("only to a reference table");
        assertThat(runWithInput("n\n2\n", "ingest", "known", "--replace")
                        .assertSuccess()
                        .errors())
                .contains("loaded 1 rows into known at");
        assertThat(runCommand("sql", "-e", "SELECT n FROM known", "--format=csv")
                        .assertSuccess()
                        .output()
                        .lines())
                .containsExactly("n", "2");
    }
}
