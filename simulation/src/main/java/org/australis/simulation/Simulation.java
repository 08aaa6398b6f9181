package org.australis.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.simulation.history.ClusterSample;
import org.australis.simulation.history.ClusterSampler;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SourceHistory;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Correction;
import org.australis.simulation.invariant.Invariant;
import org.australis.simulation.invariant.Progress;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Reference;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;

/**
 * A cluster under load. Create it, inject faults through {@link #getWorld} between calls of {@link #runFor}, and call
 * {@link #verify}, which heals everything, closes the streams and checks the invariants.
 */
public final class Simulation {
    private static final long WARM_UP_NANOS = 3 * Timestamps.SECOND;
    private static final long COMPLETION_TIMEOUT_NANOS = 60 * Timestamps.SECOND;
    private static final long MAX_FINAL_LAG_NANOS = 5 * Timestamps.SECOND;
    private static final long SMALL_CHUNK_BYTES = 8 << 10;
    private static final int MAX_REPORTED_VIOLATIONS = 8;
    private static final Pattern SMALLEST_BOUND = Pattern.compile("smallest max_delay .* is '(\\w+)'");

    private final SimulatedWorld world;
    private final Topology topology;
    private final long retentionNanos;
    private final SimulatedCluster cluster;
    private final ClusterSampler sampler;
    private final Reference reference = new Reference();
    private final NavigableMap<Integer, ClusterSample> samples = new TreeMap<>();
    private final List<SourceHistory> sources = new ArrayList<>();
    private final List<QuerySpec> queries = new ArrayList<>();
    private final List<SubscriberHistory> subscribers = new ArrayList<>();
    private final Map<String, Endpoint> subscriberEndpoints = new LinkedHashMap<>();
    private final Deque<SiteCreator> pendingSites = new ArrayDeque<>();
    private final List<SiteCreator> addedSites = new ArrayList<>();
    private final Map<QuerySpec, Long> dropTimes = new HashMap<>();
    private final List<Violation> lateCompletions = new ArrayList<>();
    private final Administrator administrator;
    private final long maxRaisedDelayNanos;
    private boolean closing;

    /** Starts a cluster with the default network. */
    public Simulation(long seed, Topology topology, List<QuerySpec> queries) {
        this(new SimulatedWorld(seed), topology, queries);
    }

    public Simulation(SimulatedWorld world, Topology topology, List<QuerySpec> queries) {
        this(world, topology, queries, topology.getSiteCount());
    }

    /**
     * Starts a cluster, subscribes to each query in the first and the last region, and starts the load.
     *
     * @param initialSiteCount how many sites send from the beginning; {@link #addRemainingSites} adds the others
     */
    public Simulation(SimulatedWorld world, Topology topology, List<QuerySpec> queries, int initialSiteCount) {
        this(world, topology, queries, initialSiteCount, Timestamps.END);
    }

    /** {@code retentionNanos} is that of the tables, or {@code Timestamps.END} for the default, which no run reaches. */
    public Simulation(
            SimulatedWorld world,
            Topology topology,
            List<QuerySpec> queries,
            int initialSiteCount,
            long retentionNanos) {
        this(world, topology, queries, initialSiteCount, retentionNanos, 0);
    }

    /** A refused {@code max_delay} is raised to the smallest that the planner offers, up to {@code maxRaisedDelayNanos}. */
    public Simulation(
            SimulatedWorld world,
            Topology topology,
            List<QuerySpec> queries,
            int initialSiteCount,
            long retentionNanos,
            long maxRaisedDelayNanos) {
        this(
                world,
                topology,
                new InputData(world.getSeed()),
                queries,
                initialSiteCount,
                retentionNanos,
                maxRaisedDelayNanos);
    }

    public Simulation(
            SimulatedWorld world,
            Topology topology,
            InputData input,
            List<QuerySpec> queries,
            int initialSiteCount,
            long retentionNanos,
            long maxRaisedDelayNanos) {
        this.maxRaisedDelayNanos = maxRaisedDelayNanos;
        this.retentionNanos = retentionNanos;
        this.world = world;
        this.topology = topology;
        administrator = new Administrator(this, world);
        if (retentionNanos != Timestamps.END && world.getCapacities().chunkBytes() > SMALL_CHUNK_BYTES) {
            world.setCapacities(world.getCapacities().withDiskSizes(SMALL_CHUNK_BYTES, 3 * SMALL_CHUNK_BYTES));
        }
        cluster = new SimulatedCluster(world, topology.createConfig());
        sampler = new ClusterSampler(world, cluster.getConfig());
        cluster.executeSql(InputData.formatSchema(retentionNanos));
        cluster.await(cluster.getAdmin().loadReferenceTable(InputData.LABELS, InputData.createLabels()));
        createSources(input, initialSiteCount);
        for (String region : List.of(
                topology.listRegions().getFirst(), topology.listRegions().getLast())) {
            subscriberEndpoints.computeIfAbsent(region, key -> cluster.createClient("subscriber-" + key, key));
        }
        queries.forEach(this::createQuery);
        world.runFor(WARM_UP_NANOS);
        scheduleTick();
        world.runFor(WARM_UP_NANOS);
    }

    public SimulatedWorld getWorld() {
        return world;
    }

    public SimulatedNetwork getNetwork() {
        return world.getNetwork();
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    /** Returns the event time that a perfect clock shows now. */
    public long getEventTime() {
        return SimulatedWorld.WALL_CLOCK_ORIGIN + world.getTime();
    }

    public SourceHistory getSource(int site) {
        return sources.get(site);
    }

    public Administrator getAdministrator() {
        return administrator;
    }

    public Reference getReference() {
        return reference;
    }

    public List<SubscriberHistory> getSubscribers() {
        return subscribers;
    }

    public SubscriberHistory getSubscriber(QuerySpec query, String region) {
        return subscribers.stream()
                .filter(subscriber -> subscriber.getQuery().equals(query)
                        && subscriber.getProcessName().equals("subscriber-" + region))
                .findFirst()
                .orElseThrow();
    }

    /** Creates a query and its subscribers. */
    public void createQuery(QuerySpec query) {
        try {
            cluster.executeSql(query.formatStatement());
            addQuery(query);
        } catch (AustralisException refusal) {
            Matcher matcher = SMALLEST_BOUND.matcher(String.valueOf(refusal.getMessage()));
            if (!matcher.find() || Durations.parseDuration(matcher.group(1)) > maxRaisedDelayNanos) {
                throw refusal;
            }
            createQuery(new QuerySpec(
                    query.name(), query.template(), Durations.parseDuration(matcher.group(1)), query.options()));
        }
    }

    /** Notes that a query is about to be dropped, so that its output may end at any time from now on. */
    void recordDrop(QuerySpec query) {
        dropTimes.put(query, getEventTime());
    }

    /** Subscribes to a query that exists. */
    void addQuery(QuerySpec query) {
        queries.add(query);
        subscriberEndpoints.values().forEach(endpoint -> subscribers.add(subscribe(endpoint, query)));
    }

    /** Begins to create the streams of the sites that are not sending yet. It goes on in the background. */
    public void addRemainingSites() {
        pendingSites.forEach(SiteCreator::createStreams);
        addedSites.addAll(pendingSites);
        pendingSites.clear();
    }

    public void runFor(long durationNanos) {
        world.runFor(durationNanos);
    }

    /** Ends all splits, delays, pauses, disk faults and faults of sources, and restarts the processes that are down. */
    public void healAll() {
        world.getNetwork().heal();
        for (SourceHistory source : sources) {
            source.setSilent(false);
            source.setClockOffset(0);
        }
        for (SimulatedProcess process : world.listProcesses()) {
            world.getNetwork().setExtraDelay(process.getName(), 0);
            process.getDisk().setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
            process.getDisk().releaseSyncs();
            if (process.getDisk().isSlow()) {
                process.getDisk().setSyncLatency(SimulatedDisk.DEFAULT_SYNC_NANOS);
            }
            process.getDisk().cancelSyncFailure();
            process.setWorkerSlowdown(1);
            process.resume();
            if (!process.isRunning()) {
                process.restart();
            }
        }
    }

    /** Finishes the run and throws a {@link ViolationError} that names the seed if an invariant is violated. */
    public History verify() {
        History history = finish();
        List<Violation> violations = new ArrayList<>(Invariant.checkAll(history));
        violations.addAll(lateCompletions);
        violations.sort(Comparator.comparing(Violation::severity));
        if (!violations.isEmpty()) {
            throw new ViolationError(
                    violations.getFirst().severity(),
                    "seed " + world.getSeed() + " has " + violations.size() + " violations\n"
                            + violations.stream()
                                    .limit(MAX_REPORTED_VIOLATIONS)
                                    .map(Violation::toString)
                                    .collect(Collectors.joining("\n")));
        }
        return history;
    }

    boolean hasSourceAhead() {
        return sources.stream().anyMatch(SourceHistory::isAhead);
    }

    private History finish() {
        healAll();
        addRemainingSites();
        if (!world.tryRunUntil(
                () -> administrator.isIdle()
                        && sources.stream().allMatch(source -> source.isStarted() && source.isPunctual()),
                COMPLETION_TIMEOUT_NANOS)) {
            throw new ViolationError(
                    Severity.PERMANENT_STALL,
                    world.describe("a statement has not succeeded since healing; the last error is: "
                            + administrator.getLastError()));
        }
        world.runFor(Correction.BOUND_NANOS + Timestamps.SECOND);
        // Closing the streams could end a standstill that would otherwise be permanent.
        runWhileAdvancing(subscribers, getEventTime() - MAX_FINAL_LAG_NANOS);
        closing = true;
        long expiredBefore = Timestamps.subtract(getEventTime() + InputData.TICK_NANOS, retentionNanos);
        runUntilComplete(subscribers);
        Endpoint endpoint =
                cluster.createClient("auditor", topology.listRegions().getFirst());
        QuerySpec auditQuery =
                new QuerySpec("audit", QueryTemplate.ALL_EVENTS, 10 * Timestamps.SECOND, List.of("start = 'earliest'"));
        cluster.executeSql(auditQuery.formatStatement());
        SubscriberHistory audit = subscribe(endpoint, auditQuery);
        List<SubscriberHistory> replays =
                queries.stream().map(query -> subscribe(endpoint, query)).toList();
        runUntilComplete(Stream.concat(Stream.of(audit), replays.stream()).toList());
        if (audit.getQueryStart() > expiredBefore) {
            throw new ViolationError(
                    Severity.SAFETY,
                    world.describe("the ingest logs begin at " + Row.formatTime(audit.getQueryStart())
                            + ", but the retention covers the rows from " + Row.formatTime(expiredBefore)));
        }
        return new History(topology, samples, sources, subscribers, replays, audit, reference);
    }

    /** The invariants report what has not completed. */
    private void runUntilComplete(List<SubscriberHistory> histories) {
        long deadline = world.getTime() + COMPLETION_TIMEOUT_NANOS;
        do {
            world.runFor(InputData.TICK_NANOS);
        } while (world.getTime() < deadline
                && (histories.stream().anyMatch(history -> !history.hasEnded())
                        || sources.stream().anyMatch(source -> source.getOutstandingCount() > 0)));
        if (world.getTime() >= deadline) {
            lateCompletions.add(new Violation(
                    Severity.LATENESS,
                    "Completion",
                    "the output of " + histories + " or an acknowledgement was incomplete at "
                            + Row.formatTime(getEventTime())));
            runWhileAdvancing(histories, Timestamps.END);
        }
    }

    /** Runs until each stable frontier has reached {@code time}, or one has stood still for {@link Progress#TIMEOUT_NANOS}. */
    private void runWhileAdvancing(List<SubscriberHistory> histories, long time) {
        for (SubscriberHistory history : histories) {
            while (!history.hasEnded() && history.getStableFrontier() < time) {
                long frontier = history.getStableFrontier();
                if (!world.tryRunUntil(
                        () -> history.hasEnded() || history.getStableFrontier() > frontier,
                        Progress.TIMEOUT_NANOS + Timestamps.SECOND)) {
                    return;
                }
            }
        }
    }

    private void createSources(InputData input, int initialSiteCount) {
        for (int site = 0; site < topology.getSiteCount(); site++) {
            Endpoint endpoint = cluster.createClient(Topology.getSourceName(site), topology.getRegionOfSite(site));
            SourceHistory source = new SourceHistory(endpoint, site, input, reference, retentionNanos);
            sources.add(source);
            pendingSites.add(new SiteCreator(world, endpoint, input, site, source));
            if (site < initialSiteCount) {
                pendingSites.remove().createStreams();
                world.runUntil(source::isStarted, COMPLETION_TIMEOUT_NANOS);
            }
        }
    }

    private SubscriberHistory subscribe(Endpoint endpoint, QuerySpec query) {
        SubscriberHistory history =
                new SubscriberHistory(world, endpoint, query, () -> dropTimes.getOrDefault(query, Timestamps.END));
        history.subscribe();
        return history;
    }

    private void scheduleTick() {
        world.schedule(InputData.TICK_NANOS - world.getTime() % InputData.TICK_NANOS, () -> {
            int tick = InputData.getTick(getEventTime());
            boolean awaitsIdleSource = !addedSites.stream().allMatch(SiteCreator::isFinished)
                    || sources.stream().anyMatch(SourceHistory::isAwaitedWhileSuspended);
            samples.put(tick, sampler.takeSample(tick, cluster.getCatalog(), sources, awaitsIdleSource));
            sources.forEach(source -> source.sendTick(tick - 1, closing));
            if (!closing) {
                scheduleTick();
            }
        });
    }
}
