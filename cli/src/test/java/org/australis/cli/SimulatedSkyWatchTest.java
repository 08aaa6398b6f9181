package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.report.BenchmarkReport;
import org.australis.lab.skywatch.run.Boundaries;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.lab.wan.WanProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Requires the benchmark's gate and every promise. In virtual time, no bound depends on the machine. */
class SimulatedSkyWatchTest {
    private static final int REGION_COUNT = 3;

    @TempDir
    Path outputDirectory;

    @ParameterizedTest
    @CsvSource({"REGION_SPLIT, 8", "STORM, 8", "UPLINK, 8", "RESTART_ALL, 5", "ROLLING_RESTART, 1"})
    void scenarioKeepsEveryPromise(Scenario scenario, int faultSeconds) throws Exception {
        runScenario(scenario, faultSeconds, List.of());
    }

    @Test
    void queryRegionsGiveEverySubscriberAChainInAStorm() throws Exception {
        BenchmarkReport report = runScenario(Scenario.STORM, 8, List.of("r01", "r02"));

        assertThat(report.formatFigure("subscriptions_without_chain_count")).isEqualTo("0");
    }

    @ParameterizedTest
    @EnumSource(names = {"STORM", "HALF_SPLIT"})
    void fallbackHeadsServeTheSubscribersOfEveryRegion(Scenario scenario) throws Exception {
        BenchmarkReport report = runScenario(scenario, 20, List.of(), RunOptions.SubscriberRegions.ALL);

        assertThat(report.formatFigure("fallback_subscription_count")).asInt().isPositive();
    }

    private BenchmarkReport runScenario(Scenario scenario, int faultSeconds, List<String> queryRegions)
            throws Exception {
        return runScenario(scenario, faultSeconds, queryRegions, RunOptions.SubscriberRegions.MAIN);
    }

    private BenchmarkReport runScenario(
            Scenario scenario,
            int faultSeconds,
            List<String> queryRegions,
            RunOptions.SubscriberRegions subscriberRegions)
            throws Exception {
        RunOptions options = new RunOptions(
                scenario,
                1,
                3000,
                0,
                SkyWatchTraffic.BEAMS_PER_SITE,
                Boundaries.ALIGNED,
                new LocalClusterOptions(REGION_COUNT, 2, WanProfile.RING),
                SkyWatchWorkload.listQueries(REGION_COUNT, Pattern.compile("_00|alert_01")).stream()
                        .map(query -> SkyWatchWorkload.placeChains(query, queryRegions))
                        .toList(),
                subscriberRegions,
                Duration.ZERO,
                Duration.ofSeconds(4),
                Duration.ofSeconds(faultSeconds),
                List.of(),
                Duration.ofMinutes(1),
                null,
                null);

        BenchmarkReport report = new SimulatedSkyWatch(options).executeRun(outputDirectory);

        assertThat(report.hasPassed()).as(report::formatText).isTrue();
        assertThat(report.formatFigure("required_row_count")).asLong().isPositive();
        return report;
    }
}
