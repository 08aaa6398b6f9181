package org.australis.simulation.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.config.ClusterConfig;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.ClusterSample;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.history.SubscriberHistory.Receipt;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;

/**
 * A subscriber whose intact region is cut off from every replica of a fragment gets output over the input of that region, within
 * {@code max_delay} or 5 s of the cut. {@link ExactLabels} checks the rows of that output. Without a split, no fallback head serves a query
 * with the default option.
 */
final class FallbackHeads implements Invariant {
    private static final int START_TICKS = 50;

    /** A head outlasts its last subscriber, and a subscriber notices the end of a stall, within this time. */
    private static final int LINGER_TICKS = 200;

    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            findHeadWithoutSplit(history, subscriber)
                    .ifPresent(violation -> reporter.report(Severity.WRONG_STATUS, subscriber + ": " + violation));
            findUnservedInput(history, subscriber)
                    .ifPresent(violation -> reporter.report(Severity.LATENESS, subscriber + ": " + violation));
        }
    }

    private static Optional<String> findHeadWithoutSplit(History history, SubscriberHistory subscriber) {
        long lastStableTime = InputData.getTickStart(0);
        boolean wasServed = false;
        for (Receipt receipt : subscriber.getReceipts()) {
            if (receipt.event() instanceof QueryEvent.Stable stable) {
                lastStableTime = Math.clamp(stable.to(), lastStableTime, Math.max(lastStableTime, receipt.time()));
            } else if (receipt.event() instanceof QueryEvent.Status status) {
                if (status.fallback()
                        && !wasServed
                        && !hasOption(subscriber, "always")
                        && (hasOption(subscriber, "off")
                                || history
                                        .samples()
                                        .subMap(
                                                InputData.getTick(lastStableTime) - LINGER_TICKS,
                                                InputData.getTick(receipt.time()) + 2)
                                        .values()
                                        .stream()
                                        .distinct()
                                        .noneMatch(sample -> mayHaveSilentRegion(history, sample)))) {
                    return Optional.of(receipt
                            + " comes from a fallback head, although no region was cut off or the query has none");
                }
                wasServed = status.fallback();
            }
        }
        return Optional.empty();
    }

    private static boolean hasOption(SubscriberHistory subscriber, String mode) {
        return subscriber.getQuery().options().contains("fallback = '" + mode + "'");
    }

    /** A sample does not tell a machine without power, which is as silent as a split, from a killed or paused process. */
    private static boolean mayHaveSilentRegion(History history, ClusterSample sample) {
        ClusterConfig config = history.topology().createConfig();
        return !sample.blockedLinks().isEmpty()
                || config.listRegions().stream()
                        .anyMatch(region -> config.listNodeNames(region).stream()
                                        .filter(node ->
                                                !sample.activeProcesses().contains(node))
                                        .count()
                                >= Math.min(3, history.topology().nodesPerRegion()));
    }

    private static Optional<String> findUnservedInput(History history, SubscriberHistory subscriber) {
        if (hasOption(subscriber, "off") || history.findPlan(subscriber).isEmpty()) {
            return Optional.empty();
        }
        Map<Integer, List<TentativeVersion>> versionsByTick = new HashMap<>();
        for (TentativeVersion version : TentativeVersion.listVersions(subscriber)) {
            long from = Math.max(version.span().from(), InputData.getTickStart(0));
            long to = Math.min(
                    version.span().to(),
                    InputData.getTickStart(history.samples().lastKey()));
            for (int tick = InputData.getTick(from); InputData.getTickStart(tick + 1) <= to; tick++) {
                versionsByTick.computeIfAbsent(tick, _ -> new ArrayList<>()).add(version);
            }
        }
        int delayTicks = (int) Math.ceilDiv(subscriber.getQuery().maxDelayNanos(), InputData.TICK_NANOS);
        ClusterConfig config = history.topology().createConfig();
        for (int site = 0; site < history.sources().size(); site++) {
            // The first tick of each period in which only a fallback head can deliver the site's input.
            int firstTick = -1;
            for (int tick : history.samples().keySet()) {
                if (!needsHead(history, config, subscriber, site, tick)) {
                    firstTick = -1;
                    continue;
                }
                firstTick = firstTick < 0 ? tick : firstTick;
                int lastDueTick = tick - delayTicks - 1;
                int firstDueTick = tick == firstTick + Math.max(START_TICKS, delayTicks + 1) ? firstTick : lastDueTick;
                for (int dueTick = Math.max(firstTick, firstDueTick);
                        tick >= firstTick + START_TICKS && dueTick <= lastDueTick;
                        dueTick++) {
                    if (!hasInput(
                            history,
                            subscriber,
                            versionsByTick.getOrDefault(dueTick, List.of()),
                            site,
                            dueTick,
                            InputData.getTickStart(tick))) {
                        return Optional.of("no chain is reachable since "
                                + Row.formatTime(InputData.getTickStart(firstTick)) + ", and at "
                                + Row.formatTime(InputData.getTickStart(tick)) + " no output has the input of site "
                                + site + " at " + Row.formatTime(InputData.getTickStart(dueTick)));
                    }
                }
            }
        }
        return Optional.empty();
    }

    /** A version of a replica that omits a fragment hides an incomparable one of the head that adds no row. */
    private static boolean hasInput(
            History history,
            SubscriberHistory subscriber,
            List<TentativeVersion> versions,
            int site,
            int tick,
            long deadline) {
        long time = InputData.getTickStart(tick + 1) - 1;
        QueryPlan plan = history.findPlan(subscriber).orElseThrow();
        CatalogSnapshot catalog = history.samples().lastEntry().getValue().catalog();
        return versions.stream()
                .filter(version -> version.receipt().time() <= deadline)
                .anyMatch(version -> version.absentInput().stream().anyMatch(MissingInput::isAbsentFragment)
                        || version.label().absentSpans().stream()
                                .filter(span -> span.from() <= time && time < span.to())
                                .noneMatch(span -> span.decodeStreams().stream()
                                        .mapToObj(catalog.get(
                                                        TableEntry.KIND,
                                                        plan.scans()
                                                                .get(span.scan())
                                                                .table())
                                                .streams()::get)
                                        .anyMatch(stream -> stream.site().equals(String.valueOf(site)))));
    }

    /** Returns whether the site, the subscriber and their region are intact, and separated from every replica of some fragment. */
    private static boolean needsHead(
            History history, ClusterConfig config, SubscriberHistory subscriber, int site, int tick) {
        ClusterSample sample = Objects.requireNonNull(history.samples().get(tick));
        String region = history.topology().getRegionOfSite(site);
        long time = InputData.getTickStart(tick);
        if (sample.blockedLinks().isEmpty()
                || !region.equals(subscriber.getRegion())
                || !subscriber.getQuery().template().readsSite(site)
                || !history.isSending(site, tick)
                || time < Math.max(subscriber.getStartTime(), subscriber.getQueryStart())
                || time >= subscriber.getDropTime()) {
            return false;
        }
        List<String> localNodes = config.listNodeNames(region);
        List<String> processes = Stream.concat(
                        localNodes.stream(), Stream.of(subscriber.getProcessName(), Topology.getSourceName(site)))
                .toList();
        // The region's copies of the catalog end at the cut, so a query or stream must be older than that.
        CatalogSnapshot catalog = findCatalogBeforeSplit(history, tick);
        QueryEntry knownQuery =
                catalog.find(QueryEntry.KIND, subscriber.getQuery().name());
        QueryEntry query =
                sample.catalog().find(QueryEntry.KIND, subscriber.getQuery().name());
        return query != null
                && knownQuery != null
                && processes.stream()
                        .allMatch(first -> processes.stream().allMatch(second -> sample.isLinked(first, second)))
                && InputData.listTables(site).stream()
                        .allMatch(table ->
                                hasLocalMember(catalog, sample, new PartitionId(table, region), localNodes, site))
                && Stream.of(knownQuery, query)
                        .allMatch(entry -> entry.stages().stream()
                                .flatMap(stage -> stage.replicasByPartition().stream())
                                .anyMatch(replicas -> replicas.stream()
                                        .allMatch(replica -> isRegionCutOff(config, sample, localNodes, replica))));
    }

    private static CatalogSnapshot findCatalogBeforeSplit(History history, int tick) {
        return history.samples().headMap(tick, true).descendingMap().values().stream()
                .dropWhile(sample -> !sample.faultFree())
                .skip(10)
                .findFirst()
                .orElse(history.samples().firstEntry().getValue())
                .catalog();
    }

    private static boolean hasLocalMember(
            CatalogSnapshot catalog, ClusterSample sample, PartitionId id, List<String> localNodes, int site) {
        PartitionEntry partition = catalog.find(PartitionEntry.KIND, id.toString());
        return partition != null
                && catalog.get(TableEntry.KIND, id.table()).streams().stream()
                        .anyMatch(stream -> stream.site().equals(String.valueOf(site))
                                || stream.site().isEmpty())
                && partition.members().stream()
                        .anyMatch(member -> localNodes.contains(member)
                                && !sample.newAssignments().contains(List.of(id.toString(), member)));
    }

    private static boolean isRegionCutOff(
            ClusterConfig config, ClusterSample sample, List<String> localNodes, String replica) {
        return config.hasNode(replica)
                && config.listNodeNames(config.findRegion(replica)).stream()
                        .allMatch(remote -> localNodes.stream()
                                .allMatch(local -> !sample.isInSameComponent(local, remote)
                                        && sample.blockedLinks().contains(List.of(local, remote))
                                        && !sample.blockedLinks().contains(List.of(local, local))));
    }
}
