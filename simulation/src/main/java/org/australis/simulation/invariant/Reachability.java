package org.australis.simulation.invariant;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.engine.plan.QueryPlan;
import org.australis.simulation.history.ClusterSample;
import org.australis.simulation.history.ClusterSampler;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Topology;

/** Decides from the samples which input must reach one subscriber in time, and which input cannot. */
final class Reachability {
    /** The longest pane of any template, and the smallest {@code max_delay}. */
    private static final int MAX_PANE_TICKS = 10;

    private static final int ALL_REPLICAS = -1;

    private final History history;
    private final SubscriberHistory subscriber;
    private final int delayTicks;
    private final List<String> nodeNames;
    private int maxSeparatedReplicaCount;
    private final Map<Integer, BitSet> reachableSitesByTick = new HashMap<>();
    private final Map<Integer, Map<String, Integer>> earliestArrivalsByTick = new HashMap<>();

    Reachability(History history, SubscriberHistory subscriber) {
        this(history, subscriber, ALL_REPLICAS);
    }

    /**
     * While no path of nodes joins the last stage's replicas, only the one at {@code replicaIndex} and those that are joined to it
     * count. If the subscriber does not reach that replica, the first one that it reaches is used instead.
     */
    private Reachability(History history, SubscriberHistory subscriber, int replicaIndex) {
        this.history = history;
        this.subscriber = subscriber;
        nodeNames = history.topology().createConfig().nodes().stream()
                .map(ClusterConfig.Node::name)
                .toList();
        delayTicks = (int) Math.ceilDiv(subscriber.getQuery().maxDelayNanos(), InputData.TICK_NANOS);
        Map<String, Integer> laterArrivals = Map.of();
        ClusterSample laterSample = null;
        BitSet sites = new BitSet();
        List<String> excludedReplicas = List.of();
        List<String> replicas = List.of();
        Map<String, Set<String>> destinationsByProcess = Map.of();
        for (Map.Entry<Integer, ClusterSample> entry :
                history.samples().descendingMap().entrySet()) {
            ClusterSample sample = entry.getValue();
            if (!sample.equals(laterSample)) {
                replicas = listOutputReplicas(sample);
                excludedReplicas = listSeparatedReplicas(sample, replicas, Math.max(0, replicaIndex));
                if (!excludedReplicas.isEmpty()) {
                    maxSeparatedReplicaCount = Math.max(maxSeparatedReplicaCount, replicas.size());
                }
                excludedReplicas = replicaIndex == ALL_REPLICAS ? List.of() : excludedReplicas;
                destinationsByProcess = excludedReplicas.isEmpty() ? Map.of() : findDestinations(sample);
                sites = findReachableSites(sample, excludedReplicas);
            }
            laterSample = sample;
            reachableSitesByTick.put(entry.getKey(), sites);
            laterArrivals = excludedReplicas.isEmpty()
                    ? findEarliestArrivals(entry.getKey(), sample, laterArrivals)
                    : findEarliestArrivals(
                            entry.getKey(),
                            destinationsByProcess,
                            replicas.stream()
                                    .filter(Predicate.not(excludedReplicas::contains))
                                    .filter(node -> sample.canExchangeTraffic(subscriber.getProcessName(), node))
                                    .toList(),
                            laterArrivals);
            earliestArrivalsByTick.put(entry.getKey(), laterArrivals);
        }
    }

    /** Returns the reachability through each replica of the last stage, or only this one if a path of nodes always joins them. */
    List<Reachability> listReplicaViews() {
        return maxSeparatedReplicaCount == 0
                ? List.of(this)
                : IntStream.range(0, maxSeparatedReplicaCount)
                        .mapToObj(index -> new Reachability(history, subscriber, index))
                        .toList();
    }

    /** Returns whether the site was reachable from when it sent {@code tick} until {@code max_delay} later. */
    boolean isReachable(int site, int tick) {
        // A scan holds input until its pane ends, and no row of the pane is due before max_delay after that.
        int paneTicks = switch (subscriber.getQuery().template()) {
            case LONG_HOP, TOP_N, GROUPED_UNION -> MAX_PANE_TICKS;
            case CUMULATE -> MAX_PANE_TICKS / 2;
            default -> 1;
        };
        int lastTick = Math.max(tick + 1 + delayTicks, Math.ceilDiv(tick + 1, paneTicks) * paneTicks + MAX_PANE_TICKS);
        for (int sampleTick = tick + 1; sampleTick <= lastTick; sampleTick++) {
            BitSet sites = reachableSitesByTick.get(
                    Math.min(sampleTick, history.samples().lastKey()));
            if (sites == null || !sites.get(site)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether a site that the query reads is sending and reachable in the sample of {@code tick}. */
    boolean isAnyReachable(int tick) {
        return reachableSitesByTick.getOrDefault(tick, new BitSet()).stream()
                .anyMatch(site -> subscriber.getQuery().template().readsSite(site) && history.isSending(site, tick));
    }

    /** Returns whether no sequence of hops can carry {@code tick} to the subscriber before {@code resultTick} is due. */
    boolean isCutOff(int site, int tick, int resultTick) {
        int arrivalTick = earliestArrivalsByTick
                .getOrDefault(history.sources().get(site).getSendTick(tick), Map.of())
                .getOrDefault(Topology.getSourceName(site), 0);
        return arrivalTick > resultTick + 2 + delayTicks;
    }

    /** Returns whether, while {@code tick} is due, the subscriber reaches two replicas that no path of live nodes joins. */
    boolean isJoinedOnlyBySubscriber(int tick) {
        return history.samples().subMap(tick, tick + 2 + delayTicks).values().stream()
                .anyMatch(sample -> !listSeparatedReplicas(sample, listOutputReplicas(sample), 0)
                        .isEmpty());
    }

    private List<String> listOutputReplicas(ClusterSample sample) {
        QueryEntry query =
                sample.catalog().find(QueryEntry.KIND, subscriber.getQuery().name());
        return query == null ? List.of() : query.listOutputNodes();
    }

    /** Returns those of {@code replicas} that the subscriber reaches, and that no path of live nodes joins to the selected one. */
    private List<String> listSeparatedReplicas(ClusterSample sample, List<String> replicas, int replicaIndex) {
        List<String> linkedReplicas = replicas.stream()
                .filter(node -> sample.isLinked(subscriber.getProcessName(), node))
                .toList();
        if (linkedReplicas.size() < 2) {
            return List.of();
        }
        boolean isLinked = replicaIndex < replicas.size() && linkedReplicas.contains(replicas.get(replicaIndex));
        Set<String> joinedNodes = findJoinedProcesses(
                isLinked ? replicas.get(replicaIndex) : linkedReplicas.getFirst(), sample::isLinked);
        return linkedReplicas.stream()
                .filter(node -> !joinedNodes.contains(node))
                .toList();
    }

    /** Returns {@code process} and the nodes to which a path of nodes leads from it. */
    private Set<String> findJoinedProcesses(String process, BiPredicate<String, String> hasLink) {
        Set<String> joinedProcesses = new HashSet<>(Set.of(process));
        ArrayDeque<String> queue = new ArrayDeque<>(joinedProcesses);
        while (!queue.isEmpty()) {
            String sender = queue.remove();
            for (String node : nodeNames) {
                if (!joinedProcesses.contains(node) && hasLink.test(sender, node)) {
                    joinedProcesses.add(node);
                    queue.add(node);
                }
            }
        }
        return joinedProcesses;
    }

    /** Maps each process to itself and the nodes that its traffic can reach without passing through a client. */
    private Map<String, Set<String>> findDestinations(ClusterSample sample) {
        return sample.componentIds().keySet().stream()
                .collect(Collectors.toMap(
                        process -> process, process -> findJoinedProcesses(process, sample::canExchangeTraffic)));
    }

    /** Maps each process to the first tick at which what it holds at {@code tick} could reach one of {@code replicas}. */
    private static Map<String, Integer> findEarliestArrivals(
            int tick,
            Map<String, Set<String>> destinationsByProcess,
            List<String> replicas,
            Map<String, Integer> laterArrivals) {
        Map<String, Integer> arrivals = new HashMap<>();
        destinationsByProcess.forEach((process, destinations) -> destinations.forEach(destination -> arrivals.merge(
                process,
                replicas.contains(destination) ? tick : laterArrivals.getOrDefault(destination, tick + 1),
                Math::min)));
        return arrivals;
    }

    /** Maps each process to the first tick at which what it holds at {@code tick} could reach the subscriber. */
    private Map<String, Integer> findEarliestArrivals(
            int tick, ClusterSample sample, Map<String, Integer> laterArrivals) {
        Map<Integer, Integer> arrivalsByComponent = new HashMap<>();
        sample.componentIds()
                .forEach((process, componentId) -> arrivalsByComponent.merge(
                        componentId,
                        process.equals(subscriber.getProcessName())
                                ? tick
                                : laterArrivals.getOrDefault(process, tick + 1),
                        Math::min));
        Map<String, Integer> arrivals = new HashMap<>();
        sample.componentIds()
                .forEach((process, componentId) ->
                        arrivals.put(process, arrivalsByComponent.getOrDefault(componentId, tick)));
        return arrivals;
    }

    private BitSet findReachableSites(ClusterSample sample, List<String> excludedReplicas) {
        QueryEntry query =
                sample.catalog().find(QueryEntry.KIND, subscriber.getQuery().name());
        return query == null
                ? new BitSet()
                : new PathSearch(sample, query, excludedReplicas)
                        .findSitesThroughStage(
                                subscriber.getProcessName(), query.stages().size() - 1);
    }

    /** Finds the sites from which working links lead through one live replica of every fragment. */
    private final class PathSearch {
        private record Replica(String node, int stage) {}

        private final ClusterSample sample;
        private final QueryEntry query;
        private final List<String> excludedReplicas;
        private final Map<Replica, BitSet> sitesByReplica = new HashMap<>();

        PathSearch(ClusterSample sample, QueryEntry query, List<String> excludedReplicas) {
            this.excludedReplicas = excludedReplicas;
            this.sample = sample;
            this.query = query;
        }

        BitSet findSitesThroughStage(String consumer, int stage) {
            BitSet sites = createAllSites();
            List<List<String>> fragments = query.stages().get(stage).replicasByPartition();
            for (int partition = 0; partition < fragments.size(); partition++) {
                BitSet fragmentSites = new BitSet();
                for (String node : fragments.get(partition)) {
                    if (isUsable(consumer, ClusterSampler.getFragmentName(query, stage, partition), node)
                            && !(stage == query.stages().size() - 1 && excludedReplicas.contains(node))) {
                        fragmentSites.or(findSitesAtReplica(new Replica(node, stage)));
                    }
                }
                sites.and(fragmentSites);
            }
            return sites;
        }

        private BitSet findSitesAtReplica(Replica replica) {
            BitSet sites = sitesByReplica.get(replica);
            if (sites == null) {
                sites = createAllSites();
                for (QueryPlan.StageInput input :
                        query.plan().stages().get(replica.stage()).inputs()) {
                    sites.and(
                            input.scan()
                                    ? findSitesThroughScan(
                                            replica.node(),
                                            query.plan()
                                                    .scans()
                                                    .get(input.index())
                                                    .table())
                                    : findSitesThroughStage(replica.node(), input.index()));
                }
                sitesByReplica.put(replica, sites);
            }
            return sites;
        }

        private BitSet findSitesThroughScan(String consumer, String table) {
            BitSet sites = createAllSites();
            for (int site = 0; site < history.topology().getSiteCount(); site++) {
                if (InputData.listTables(site).contains(table)) {
                    String source = Topology.getSourceName(site);
                    String partitionName =
                            new PartitionId(table, history.topology().getRegionOfSite(site)).toString();
                    PartitionEntry partition = sample.catalog().find(PartitionEntry.KIND, partitionName);
                    sites.set(
                            site,
                            partition != null
                                    && partition.members().stream()
                                            .anyMatch(member -> sample.isLinked(source, member)
                                                    && isUsable(consumer, partitionName, member)));
                }
            }
            return sites;
        }

        private boolean isUsable(String consumer, String role, String node) {
            return sample.isLinked(consumer, node) && !sample.newAssignments().contains(List.of(role, node));
        }

        private BitSet createAllSites() {
            BitSet sites = new BitSet();
            sites.set(0, history.topology().getSiteCount());
            return sites;
        }
    }
}
