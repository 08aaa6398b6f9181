package org.australis.lab.skywatch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.report.BenchmarkReport;
import org.australis.lab.skywatch.report.ChurnFindings;
import org.australis.lab.skywatch.report.RunVerifier;
import org.australis.lab.skywatch.run.BenchmarkRun;
import org.australis.lab.skywatch.run.ChurnRecord;
import org.australis.lab.skywatch.run.DiskStall;
import org.australis.lab.skywatch.run.RunListener;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.run.Scenario;

/**
 * Starts a local cluster, runs one scenario against it, stops it and verifies the record.
 *
 * @param outputDirectory an empty directory for the cluster, the timeline and the diagnostics
 * @param keepData whether the nodes' data directories are kept. Their logs always are.
 * @param unmeasuredDuration the first part of the load, whose latencies and violations do not count
 */
public record SkyWatchBenchmark(
        RunOptions options, Path outputDirectory, boolean keepData, Duration unmeasuredDuration) {
    public BenchmarkReport runBenchmark(RunListener listener) throws IOException, SQLException {
        Path clusterDirectory = outputDirectory.resolve("cluster");
        if (Files.exists(clusterDirectory)) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    clusterDirectory + " exists; delete it or use another output directory");
        }
        listener.onPhase(RunListener.Phase.STARTING_CLUSTER);
        Map<String, String> environment = options.scenario() == Scenario.DISK_STALL
                ? new DiskStall(outputDirectory).createEnvironment(clusterDirectory.resolve("nodes"))
                : Map.of();
        LocalCluster cluster = LocalCluster.start(clusterDirectory, options.cluster(), environment);
        Thread shutdownHook = new Thread(() -> stopCluster(cluster), "stop-benchmark");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        RunRecord run;
        List<SubscriptionHistory> subscriptions;
        ChurnRecord churn;
        try {
            BenchmarkRun benchmarkRun = new BenchmarkRun(cluster, options, listener, outputDirectory);
            run = benchmarkRun.executeRun();
            subscriptions = benchmarkRun.listSubscriptions();
            churn = benchmarkRun.getChurnRecord();
        } finally {
            stopCluster(cluster);
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
        listener.onPhase(RunListener.Phase.VERIFYING);
        BenchmarkReport report = new RunVerifier(run, subscriptions, unmeasuredDuration)
                .verifyRun(outputDirectory, listener::onProgress);
        ChurnFindings.verifyRecord(churn, run.input(), run.outage()).addToReport(report);
        return report;
    }

    private synchronized void stopCluster(LocalCluster cluster) {
        cluster.close();
        if (!keepData) {
            cluster.listNodeNames().forEach(cluster::eraseNode);
        }
    }
}
