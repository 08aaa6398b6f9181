package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.wan.WanProfile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs examples/cookbook. The MeerTRAP values were computed independently, with DuckDB and Python. The others follow from
 * the comments in the input.
 */
@Timeout(300)
class CookbookTest {
    private static final Path MEERTRAP = Path.of("..", "examples", "meertrap");
    private static final Path COOKBOOK = Path.of("..", "examples", "cookbook");
    private static final String CATALOGUE_END = "2026-01-31T14:00:00Z";
    private static final Map<String, Path> FILES_BY_TABLE = Map.of(
            "detections", MEERTRAP.resolve("meertrap/test_clusterer_candidates.spccl.log"),
            "pulsars", MEERTRAP.resolve("atnf/psrcat_v167.txt"),
            "hits", COOKBOOK.resolve("network/hits.csv"),
            "injections", COOKBOOK.resolve("network/injections.csv"),
            "sources", COOKBOOK.resolve("network/sources.csv"));
    private static final List<Path> TABLE_SCRIPTS =
            List.of(MEERTRAP.resolve("tables.sql"), COOKBOOK.resolve("network/tables.sql"));

    @TempDir
    static Path outputDirectory;

    @BeforeAll
    static void runRecipes() throws IOException {
        List<Object> arguments = new ArrayList<>(List.of("run", "--output-dir", outputDirectory));
        Stream.concat(TABLE_SCRIPTS.stream(), listRecipes().stream())
                .forEach(script -> arguments.addAll(List.of("-f", script)));
        FILES_BY_TABLE.forEach((table, file) -> arguments.addAll(List.of("--input", table + "=" + file)));
        runCommand(arguments.toArray()).assertSuccess();
    }

    @Test
    void beamClusteringFindsTheConnectedComponents() throws IOException {
        assertThat(readRows("beam_clustering")).hasSize(1509).anyMatch(row -> row.endsWith(",73.21,1357,175"));
        assertThat(readColumn("beam_clustering", 4).stream()
                        .mapToInt(Integer::parseInt)
                        .sum())
                .isEqualTo(7213);
    }

    @Test
    void nearestMatchTags108BurstsWith38Pulsars() throws IOException {
        List<String> names = readColumn("nearest_pulsar", 2);

        assertThat(readRows("nearest_pulsar")).hasSize(636);
        assertThat(names).hasSize(108).filteredOn("J1644-4559"::equals).hasSize(21);
        assertThat(Set.copyOf(names)).hasSize(38);
    }

    @Test
    void crossMatchUsesTheRadiusOfEachCandidate() throws IOException {
        List<String> names = readColumn("cross_match", 2);

        assertThat(names).hasSize(18_456);
        assertThat(Set.copyOf(names)).hasSize(182);
    }

    @Test
    void holdOffFires74Times() throws IOException {
        assertThat(readRows("trigger_hold_off")).hasSize(74);
    }

    @Test
    void vetoDropsOnlyTheEventsOfTheSiteWithInterference() throws IOException {
        assertThat(readRows("interference_veto"))
                .hasSize(15)
                .filteredOn(row -> row.startsWith("12:00:20"))
                .containsExactly("12:00:20.040Z,south,301.0");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiterString = "==>", textBlock = """
            two_site_coincidence ==> 12:00:10Z,500.0,10 12:00:20.030Z,300.0,10 12:00:30Z,68.0,5 12:00:50Z,500.0,10 13:10:00Z,500.0,10
            k_of_n_coincidence ==> 12:00:10Z,north,500.0,3
            cross_band_match ==> 12:00:10Z,north,500.0,4710 12:00:10.010Z,south,501.0,4700 12:00:10.020Z,east,499.0,4690
            repeater_activity ==> 12:00:50Z,2,40 12:30:00Z,3,1750 13:10:00Z,2,2400
            changing_catalogue ==> 12:00:30Z,north,pulsar-1 12:00:30.005Z,south,pulsar-1 13:10:00Z,north,repeater-1 13:10:00.010Z,south,repeater-1
            injection_audit ==> 1,north,0.9 2,south,
            classifier ==> 12:00:10Z,25.0 12:00:40.003Z,18.0 12:00:50Z,15.0 13:10:00Z,20.0
            """)
    void recipeHasTheExpectedRows(String query, String expectedRows) throws IOException {
        assertThat(String.join(" ", readRows(query))).isEqualTo(expectedRows);
    }

    @Test
    void objectTableCountsTheRepeats() throws IOException {
        assertThat(readRows("object_table")).hasSize(6).last().asString().endsWith(",12:00:10Z,4,25.0");
    }

    @Test
    void fullAlertFiresForTheNewSourceOutsideItsHoldOff() throws IOException {
        assertThat(readRows("full_alert"))
                .map(row -> row.replaceFirst(",\\d+(,[^,]+,[^,]+)$", "$1"))
                .containsExactly("12:00:10Z,500.0,25.0,3,1,150.0,-30.0", "12:30:00.020Z,500.0,16.0,2,3,150.0,-30.0");
    }

    @Test
    void clusterGivesIdenticalResults(@TempDir Path path) throws Exception {
        try (LocalCluster _ = LocalCluster.start(path, new LocalClusterOptions(3, 1, WanProfile.RING))) {
            TABLE_SCRIPTS.forEach(script -> runOnCluster(path, "sql", "-f", script));
            runOnCluster(path, "ingest", "pulsars", FILES_BY_TABLE.get("pulsars"));
            StringBuilder recipes = new StringBuilder();
            for (Path recipe : listRecipes()) {
                recipes.append('\n').append(Files.readString(recipe));
            }
            runOnCluster(path, "sql", "-e", recipes);
            runOnCluster(path, "ingest", "sources", FILES_BY_TABLE.get("sources"), "--until", CATALOGUE_END);
            for (String table : List.of("hits", "injections", "detections")) {
                runOnCluster(path, "ingest", table, FILES_BY_TABLE.get(table), "--close");
            }
            // Open versions alone do not advance a temporal join beyond its closed events.
            runOnCluster(path, "sql", "-e", "ALTER STREAM 'curator' INTO sources CLOSE");

            for (Path recipe : listRecipes()) {
                String query =
                        recipe.getFileName().toString().replace(".sql", "").replace('-', '_');
                assertThat(readStableOutput(path, query))
                        .isEqualTo(Files.readString(outputDirectory.resolve(query + ".csv")));
            }
            assertThat(runOnCluster(path, "sql", "-e", "EXPLAIN full_alert"))
                    .contains("stage 6:")
                    .doesNotContain("stage 7:");

            runOnCluster(path, "sql", "-e", """
                    CREATE QUERY late WITH (start = '2026-01-31 13:05:00') AS
                    SELECT s.name FROM hits h JOIN sources FOR SYSTEM_TIME AS OF h.ts AS s ON NOT s.retracted WHERE h.site = 'north'""");
            assertThat(readStableOutput(path, "late").lines()).containsExactly("name", "pulsar-1", "repeater-1");
        }
    }

    private static String readStableOutput(Path cluster, String query) {
        return runOnCluster(cluster, "subscribe", query, "--stable-only", "--format", "csv", "--until", CATALOGUE_END);
    }

    private static String runOnCluster(Path cluster, Object... arguments) {
        return runCommand(Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster))
                        .toArray())
                .assertSuccess()
                .output();
    }

    private static List<Path> listRecipes() throws IOException {
        try (Stream<Path> paths = Files.walk(COOKBOOK, 2)) {
            return paths.filter(path -> path.toString().endsWith(".sql") && !TABLE_SCRIPTS.contains(path))
                    .sorted()
                    .toList();
        }
    }

    /** Returns the lines after the header, without the date of the invented data. */
    private static List<String> readRows(String query) throws IOException {
        return Files.readAllLines(outputDirectory.resolve(query + ".csv")).stream()
                .skip(1)
                .map(line -> line.replace("2026-01-31T", ""))
                .toList();
    }

    /** Returns the values that are not NULL. */
    private static List<String> readColumn(String query, int index) throws IOException {
        return readRows(query).stream()
                .map(row -> row.split(",", -1)[index])
                .filter(value -> !value.isEmpty())
                .toList();
    }
}
