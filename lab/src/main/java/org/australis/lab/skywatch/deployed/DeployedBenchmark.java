package org.australis.lab.skywatch.deployed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.reference.OracleCheck;
import org.australis.lab.skywatch.reference.ReferenceResults;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.report.BenchmarkReport;
import org.australis.lab.skywatch.report.ChurnFindings;
import org.australis.lab.skywatch.report.Findings;
import org.australis.lab.skywatch.report.ReportBuilder;
import org.australis.lab.skywatch.report.RunVerifier;
import org.australis.lab.skywatch.run.LoadFigures;
import org.australis.lab.skywatch.run.Placement;
import org.australis.lab.skywatch.run.QueryPart;
import org.australis.lab.skywatch.run.RegionLoad;
import org.australis.lab.skywatch.run.RegionRecord;
import org.australis.lab.skywatch.run.RunListener;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.runtime.ClusterDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a run against a deployed cluster. Each is a process of its own, and reads and writes files in one directory of its
 * host. Only the files of {@link #verifyRecords} and {@link #compareWithOracle}, which hold no result rows but examples of
 * violations, have to be copied between hosts.
 */
public final class DeployedBenchmark {
    private static final String VERIFIED_PREFIX = "verified-";
    private static final String ORACLE_PREFIX = "oracle-";

    /** The findings on the subscriptions of one load process, and what it observed. */
    private record VerifiedPart(
            int regionIndex,
            boolean hasSources,
            FaultTimes faultTimes,
            Placement placement,
            LoadFigures load,
            RunRecord.Resources resources,
            List<String> exitedNodes,
            Findings findings,
            ChurnFindings churn,
            Map<String, Long> digestsByQuery) {}

    /** The comparison of some queries with DuckDB. The digests are those of the in-process results. */
    private record OraclePart(List<String> differences, Map<String, Long> digestsByQuery) {}

    private final RunOptions options;
    private final SkyWatchInput input;
    private final Path outputDirectory;
    private final RunListener listener;
    private final RunFiles files;

    /**
     * Describes a run.
     *
     * @param startSeconds the start of the load, in seconds since the epoch
     * @param finalLoad how long the load continues after the scheduled end of the fault
     */
    public DeployedBenchmark(
            RunOptions options, long startSeconds, Duration finalLoad, Path outputDirectory, RunListener listener) {
        requireSupportedScenario(options.scenario());
        this.options = options;
        this.outputDirectory = outputDirectory;
        this.listener = listener;
        Duration duration = options.ramp()
                .plus(options.warmup())
                .plus(options.faultDuration())
                .plus(options.scenario() == Scenario.HEALTHY ? Duration.ZERO : finalLoad);
        long loadSeconds = Math.ceilDiv(duration.toNanos(), Timestamps.SECOND);
        if (startSeconds < 0 || startSeconds > Timestamps.MAX_ROW_TIME / Timestamps.SECOND - loadSeconds) {
            throw AustralisException.invalid("the start " + startSeconds + " is not a time in seconds since 1970");
        }
        input = new SkyWatchInput(
                options.createTraffic(startSeconds * Timestamps.SECOND),
                loadSeconds * SkyWatchTraffic.TICKS_PER_SECOND);
        files = new RunFiles(
                outputDirectory,
                String.format(
                        Locale.ROOT,
                        "%s, seed %d, rate %d, %d streams per site, %s boundaries, %d regions, %d queries (%08x), subscriber regions %s, start %d, ramp %s, warm-up %s, fault %s, load %d s",
                        options.scenario().formatName(),
                        options.seed(),
                        options.rate(),
                        options.beamsPerSite(),
                        options.boundaries().formatName(),
                        options.cluster().regionCount(),
                        options.queries().size(),
                        options.queries().stream()
                                .map(SkyWatchQuery::sql)
                                .toList()
                                .hashCode(),
                        options.subscriberRegions(),
                        startSeconds,
                        options.ramp(),
                        options.warmup(),
                        options.faultDuration(),
                        loadSeconds));
    }

    public static void requireSupportedScenario(Scenario scenario) {
        if (scenario.isOverload()) {
            throw AustralisException.invalid("scenario " + scenario.formatName()
                    + " needs a local cluster, since its correction bound depends on the machine's spare cores");
        }
    }

    /** Runs the sources and subscribers of a region, and saves their records. */
    public void applyLoad(ClusterDirectory cluster, int regionIndex, QueryPart part)
            throws IOException, InterruptedException {
        String name = formatProcessName(regionIndex, part);
        RegionLoad load = new RegionLoad(cluster, options, regionIndex, part, listener, outputDirectory);
        RegionRecord record = load.applyLoad(input);
        Files.createDirectories(outputDirectory.resolve("events"));
        for (SubscriptionHistory history : load.listSubscriptions()) {
            EventFile.writeHistory(getEventFile(history.getQuery(), regionIndex), history);
        }
        listener.onProgress("wrote " + files.writeFile("load-" + name, record));
    }

    /** Checks the records that {@link #applyLoad} has saved. {@code faultTimes} is null in {@code healthy}. */
    public void verifyRecords(
            int regionIndex, QueryPart part, @Nullable FaultTimes faultTimes, Duration unmeasuredDuration)
            throws IOException {
        FaultTimes times = validateFaultTimes(faultTimes);
        String name = formatProcessName(regionIndex, part);
        RegionRecord record = files.readFile("load-" + name, RegionRecord.class);
        List<SubscriptionHistory> subscriptions = new ArrayList<>();
        for (SkyWatchQuery query : part.selectQueries(options.listSubscribedQueries(regionIndex))) {
            subscriptions.add(EventFile.readHistory(getEventFile(query, regionIndex), query, regionIndex));
        }
        listener.onPhase(RunListener.Phase.VERIFYING);
        RunRecord run = createRunRecord(
                times,
                record.placement(),
                record.load().computeFigures(input.getStartTime(), times.cutStart()),
                record.computeResources(getSteadyTime(), times.cutStart()),
                record.exitedNodes());
        RunVerifier verifier = new RunVerifier(run, subscriptions, unmeasuredDuration);
        ReferenceResults references = verifier.computeReferences();
        listener.onProgress("computed the in-process results");
        VerifiedPart verified = new VerifiedPart(
                regionIndex,
                part.isFirst(),
                times,
                run.placement(),
                run.load(),
                run.resources(),
                run.exitedNodes(),
                verifier.checkSubscriptions(references),
                ChurnFindings.verifyRecord(record.churn(), input, run.outage()),
                references.computeDigests());
        listener.onProgress("wrote " + files.writeFile(VERIFIED_PREFIX + name, verified));
    }

    /** Compares the in-process results of some queries with DuckDB's. It needs no record, since the input can be generated. */
    public void compareWithOracle(QueryPart part) throws IOException, SQLException {
        List<SkyWatchQuery> queries = part.selectQueries(options.queries());
        String name = ORACLE_PREFIX + part.number() + "-of-" + part.count();
        ReferenceResults references = ReferenceResults.computeComplete(input, queries);
        listener.onProgress("computed the in-process results");
        List<String> differences = queries.isEmpty()
                ? List.of()
                : OracleCheck.findDifferences(input, queries, references, outputDirectory.resolve(name + "-duckdb"));
        listener.onProgress("wrote " + files.writeFile(name, new OraclePart(differences, references.computeDigests())));
    }

    /** Merges the files of the other steps. It refuses a set that does not cover each region and subscription exactly once. */
    public BenchmarkReport buildReport() throws IOException {
        List<VerifiedPart> parts = files.readFiles(VERIFIED_PREFIX, VerifiedPart.class);
        requireCompleteParts(parts);
        RunRecord run = createRunRecord(
                parts.getFirst().faultTimes(),
                parts.getFirst().placement(),
                parts.stream().map(VerifiedPart::load).reduce(LoadFigures::add).orElseThrow(),
                parts.stream()
                        .map(VerifiedPart::resources)
                        .reduce(RunRecord.Resources::add)
                        .orElseThrow(),
                parts.stream().flatMap(part -> part.exitedNodes().stream()).toList());
        Findings findings =
                Findings.merge(input, parts.stream().map(VerifiedPart::findings).toList());
        BenchmarkReport report =
                new ReportBuilder(run, findings).buildReport(listOracleFailures(parts), outputDirectory);
        parts.forEach(part -> part.churn().addToReport(report));
        return report;
    }

    private void requireCompleteParts(List<VerifiedPart> parts) {
        List<String> expectedNames = new ArrayList<>();
        for (int regionIndex = 0; regionIndex < options.cluster().regionCount(); regionIndex++) {
            expectedNames.add(describeSources(regionIndex));
            for (SkyWatchQuery query : options.listSubscribedQueries(regionIndex)) {
                expectedNames.add(SubscriptionHistory.formatName(query, regionIndex));
            }
        }
        List<String> names = new ArrayList<>();
        for (VerifiedPart part : parts) {
            if (part.hasSources()) {
                names.add(describeSources(part.regionIndex()));
            }
            part.findings().subscriptions().forEach(subscription -> names.add(subscription.name()));
            if (!part.faultTimes().equals(parts.getFirst().faultTimes())
                    || part.findings().measurementStart()
                            != parts.getFirst().findings().measurementStart()) {
                throw AustralisException.invalid("the files " + VERIFIED_PREFIX
                        + "* differ in their fault times or in the start of the measurement");
            }
        }
        requireEachOnce(VERIFIED_PREFIX, expectedNames, names);
    }

    private void requireEachOnce(String filePrefix, List<String> expectedNames, List<String> names) {
        for (String name : expectedNames) {
            int count = Collections.frequency(names, name);
            if (count != 1) {
                throw AustralisException.invalid(count + " of the files " + filePrefix + "* under " + outputDirectory
                        + " cover " + name + "; expected 1");
            }
        }
    }

    /** A subscriber equals the oracle only if the hosts of both comparisons computed the same in-process result. */
    private List<String> listOracleFailures(List<VerifiedPart> verifiedParts) throws IOException {
        List<OraclePart> parts = files.readFiles(ORACLE_PREFIX, OraclePart.class);
        requireEachOnce(
                ORACLE_PREFIX,
                options.queries().stream().map(SkyWatchQuery::name).toList(),
                parts.stream()
                        .flatMap(part -> part.digestsByQuery().keySet().stream())
                        .toList());
        List<String> failures = new ArrayList<>();
        for (OraclePart part : parts) {
            failures.addAll(part.differences());
            part.digestsByQuery().forEach((query, digest) -> {
                if (verifiedParts.stream()
                        .anyMatch(verified -> !verified.digestsByQuery()
                                .getOrDefault(query, digest)
                                .equals(digest))) {
                    failures.add(query + " has different failure-free results on different hosts");
                }
            });
        }
        return failures;
    }

    /** A healthy run gets an empty fault at the end of the input. */
    private FaultTimes validateFaultTimes(@Nullable FaultTimes times) {
        long endTime = input.getEndTime();
        if ((times == null) != (options.scenario() == Scenario.HEALTHY)) {
            throw AustralisException.invalid("scenario " + options.scenario().formatName()
                    + (times == null ? " needs the" : " has no") + " fault times");
        }
        if (times == null) {
            return new FaultTimes(endTime, endTime, endTime, endTime);
        }
        if (times.cutStart() < getSteadyTime() || times.healEnd() >= endTime) {
            throw AustralisException.invalid("the fault from " + Timestamps.format(times.cutStart()) + " to "
                    + Timestamps.format(times.healEnd()) + " is not between the middle of the warm-up, "
                    + Timestamps.format(getSteadyTime()) + ", and the end of the load, " + Timestamps.format(endTime));
        }
        return times;
    }

    private RunRecord createRunRecord(
            FaultTimes times,
            Placement placement,
            LoadFigures load,
            RunRecord.Resources resources,
            List<String> exitedNodes) {
        Outage outage = options.scenario().hasOutage()
                ? options.createOutage(times.cutStart(), times.cutEnd(), times.healStart(), times.healEnd())
                : null;
        Span faultSpan = new Span(times.cutStart(), outage != null ? times.healStart() : times.healEnd());
        return new RunRecord(options, input, placement, faultSpan, outage, load, resources, exitedNodes, true);
    }

    private long getSteadyTime() {
        return input.getStartTime() + options.computeSteadyOffset().toNanos();
    }

    private Path getEventFile(SkyWatchQuery query, int regionIndex) {
        return outputDirectory.resolve("events").resolve(SubscriptionHistory.formatName(query, regionIndex));
    }

    private String formatProcessName(int regionIndex, QueryPart part) {
        String region = LocalClusterOptions.formatRegionName(regionIndex);
        if (regionIndex >= options.cluster().regionCount()) {
            throw AustralisException.invalid("there is no region " + region + " among "
                    + options.cluster().regionCount() + " regions");
        }
        return region + "-" + part.number() + "-of-" + part.count();
    }

    private static String describeSources(int regionIndex) {
        return "the sources of " + LocalClusterOptions.formatRegionName(regionIndex);
    }
}
