package org.australis.lab.demo;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.SkyWatchBenchmark;
import org.australis.lab.skywatch.run.Boundaries;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.lab.wan.WanProfile;
import org.australis.runtime.Directories;

/** Starts three regions, streams detections, cuts one region off, heals it and verifies the record. */
public final class Demo {
    static final int REGION_COUNT = 3;
    static final int NODES_PER_REGION = 2;
    static final int RATE = 5_000;
    static final String NARRATED_QUERY = "burst_session_00";

    private static final Pattern QUERY_NAMES = Pattern.compile(NARRATED_QUERY + "|sky_hotspot_01|rfi_veto_00");
    private static final Duration WARMUP = Duration.ofSeconds(5);
    private static final Duration SPLIT_DURATION = Duration.ofSeconds(8);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
    /** The run is too short to repay the optimizing compiler, which would compete with the nodes on two cores. */
    private static final List<String> JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

    private Demo() {}

    /** Returns whether the record is exact, and alerts were seen to turn tentative and to be corrected. */
    public static boolean runDemo(long seed, PrintWriter output) throws IOException, SQLException {
        LocalClusterOptions cluster = new LocalClusterOptions(
                REGION_COUNT,
                NODES_PER_REGION,
                WanProfile.RING,
                LocalClusterOptions.DEFAULT_UPLINK_BITS_PER_SECOND,
                LocalClusterOptions.DEFAULT_HEAP_MEBIBYTES,
                JVM_OPTIONS);
        RunOptions options = new RunOptions(
                Scenario.REGION_SPLIT,
                seed,
                RATE,
                0,
                SkyWatchTraffic.BEAMS_PER_SITE,
                Boundaries.ALIGNED,
                cluster,
                SkyWatchWorkload.listQueries(REGION_COUNT, QUERY_NAMES),
                RunOptions.SubscriberRegions.MAIN,
                Duration.ZERO,
                WARMUP,
                SPLIT_DURATION,
                List.of(),
                RECOVERY_TIMEOUT,
                null,
                null);
        Path directory = Files.createTempDirectory("australis-demo-");
        DemoNarrator narrator = new DemoNarrator(output, options);
        boolean succeeded = false;
        try {
            succeeded = narrator.narrateOutcome(
                    new SkyWatchBenchmark(options, directory, false, Duration.ZERO).runBenchmark(narrator));
            return succeeded;
        } finally {
            if (succeeded) {
                Directories.deleteRecursively(directory);
            } else {
                narrator.printLine("The logs are in " + directory + ".");
            }
        }
    }
}
