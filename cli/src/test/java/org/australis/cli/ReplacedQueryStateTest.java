package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReplacedQueryStateTest extends SingleNodeFixture {
    private static final String QUERY = " QUERY versions_rows WITH (replicas = 1) AS SELECT id, site, n FROM versions";

    @Test
    void stateFileResumesInEachVersionButNotInARecreatedQuery() {
        createTable("versions", 1);
        for (int second = 1; second <= 4; second++) {
            runWithInput(
                            formatRows(second + ",1," + second),
                            "ingest",
                            "versions",
                            "--from=boundary",
                            "--until",
                            formatTime(second + 0.5))
                    .assertSuccess();
            assertThat(subscribeUntil(second + 0.5)
                            .assertSuccess()
                            .output()
                            .lines()
                            .skip(1))
                    .map(line -> line.replaceFirst(",.*,", " "))
                    .isEqualTo(List.of("new " + second, "confirmed " + second));
            runCommand("sql", "-e", "CREATE OR REPLACE" + QUERY + " WHERE n <> -1 - " + second)
                    .assertSuccess();
        }
        assertThat(subscribeUntil(4.5).assertSuccess().output()).doesNotContain("new");

        runCommand("sql", "-e", "DROP QUERY versions_rows PURGE; CREATE" + QUERY)
                .assertSuccess();
        assertThat(subscribeUntil(4.5).errors()).contains("belongs to another query");
    }

    private static CommandResult subscribeUntil(double second) {
        return runCommand(
                "subscribe",
                "versions_rows",
                "--format=csv",
                "--state",
                directory.resolve("versions.state"),
                "--until",
                formatTime(second));
    }
}
