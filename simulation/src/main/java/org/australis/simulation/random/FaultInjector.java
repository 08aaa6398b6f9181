package org.australis.simulation.random;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.simulation.Administrator;
import org.australis.simulation.Simulation;
import org.australis.simulation.history.SourceHistory;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/** Starts faults on random targets. */
final class FaultInjector {
    private static final Fault NO_TARGET = new Fault("has no eligible target", () -> {});

    private final Simulation simulation;
    private final RandomQueries queries;
    private final SimulatedWorld world;
    private final Topology topology;
    private final RandomGenerator random;
    private final ClusterFaults clusterFaults;

    FaultInjector(Simulation simulation, Topology topology, RandomQueries queries, RandomGenerator random) {
        this(simulation, topology, queries, random, _ -> {});
    }

    /** {@code scriptListener} gets a line for each later step of a fault. */
    FaultInjector(
            Simulation simulation,
            Topology topology,
            RandomQueries queries,
            RandomGenerator random,
            Consumer<String> scriptListener) {
        this.simulation = simulation;
        this.queries = queries;
        world = simulation.getWorld();
        this.topology = topology;
        this.random = random;
        clusterFaults = new ClusterFaults(world, simulation.getCluster(), topology, random, scriptListener);
    }

    Fault startFault(FaultKind kind) {
        ClusterFaults.Target target = clusterFaults.drawTarget();
        int site = target.site();
        return switch (kind) {
            case CRASHES_DURING_SILENCE ->
                combineFaults(List.of(
                        silenceSources(IntStream.of(site)),
                        startSilences(),
                        clusterFaults.startCrashes(),
                        random.nextBoolean() ? clusterFaults.slowWorkers() : NO_TARGET));
            case SILENT_SOURCE -> silenceSources(IntStream.of(site));
            case ALL_SOURCES_SILENT -> silenceSources(IntStream.range(0, topology.getSiteCount()));
            case CLOCK_AHEAD, CLOCK_BEHIND -> skewClock(site, kind == FaultKind.CLOCK_AHEAD ? 1 : -1);
            case FUTURE_SEGMENT -> sendFutureSegment(site);
            case SOURCE_RESTART -> stopSource(site);
            case SITE_PAUSE, SITE_CLOSE -> stopSite(site, kind == FaultKind.SITE_CLOSE);
            case QUERY_CREATION, QUERY_DROP -> createQuery(kind == FaultKind.QUERY_DROP);
            default -> clusterFaults.startFault(kind, target);
        };
    }

    private static Fault combineFaults(List<Fault> faults) {
        return new Fault(
                faults.stream().map(Fault::description).collect(Collectors.joining(", ")),
                () -> faults.forEach(fault -> fault.repair().run()));
    }

    private Fault startSilences() {
        RandomGenerator siteRandom = new SplittableRandom(random.nextLong());
        int silenceMillis = random.nextInt(2000, 8000);
        FlappingFault silences = new FlappingFault(
                world,
                () -> silenceSources(IntStream.of(siteRandom.nextInt(topology.getSiteCount()))),
                silenceMillis * Timestamps.MILLISECOND,
                Timestamps.SECOND);
        return new Fault(silences.startCycle() + " and others for " + silenceMillis + " ms each", silences::stopCycles);
    }

    private Fault silenceSources(IntStream sites) {
        List<SourceHistory> sources = sites.mapToObj(simulation::getSource)
                .filter(SourceHistory::isActive)
                .toList();
        sources.forEach(source -> source.setSilent(true));
        return new Fault(
                sources.stream().map(SourceHistory::getProcessName).toList().toString(),
                () -> sources.forEach(source -> source.setSilent(false)));
    }

    /** At most one source is ahead, because the product cannot tell a majority of wrong clocks from its own being wrong. */
    private Fault skewClock(int site, int sign) {
        int offsetTicks = sign * random.nextInt(1, RandomQueries.pickElement(random, List.of(10, 50, 300)));
        SourceHistory source = simulation.getSource(site);
        if (!source.isActive()
                || !IntStream.range(0, topology.getSiteCount())
                        .mapToObj(simulation::getSource)
                        .allMatch(SourceHistory::isPunctual)) {
            return NO_TARGET;
        }
        source.setClockOffset(offsetTicks);
        return new Fault(source.getProcessName() + " by " + offsetTicks + " ticks", () -> source.setClockOffset(0));
    }

    /** The segment is at least a day ahead, so that no {@code WALL_CLOCK_STEP} makes it admissible. */
    private Fault sendFutureSegment(int site) {
        int dayCount = RandomQueries.pickElement(random, List.of(1, 30, 5 * 365));
        boolean extendsBoundary = random.nextBoolean();
        SourceHistory source = simulation.getSource(site);
        if (!source.isActive()) {
            return NO_TARGET;
        }
        source.sendFutureSegment(
                InputData.getTick(simulation.getEventTime() + TimeUnit.DAYS.toNanos(dayCount)), extendsBoundary);
        return new Fault(source.getProcessName() + " by " + dayCount + " days", source::cancelFutureSegments);
    }

    private Fault stopSource(int site) {
        SourceHistory source = simulation.getSource(site);
        if (!source.isActive()) {
            return NO_TARGET;
        }
        SimulatedProcess process = world.getProcess(Topology.getSourceName(site));
        int resendFromTick = InputData.getTick(simulation.getEventTime()) - random.nextInt(30);
        process.powerOff();
        source.recordCrash();
        return new Fault(
                process.getName(), () -> source.restart(simulation.getCluster().startClient(process), resendFromTick));
    }

    /** Site 0 is exempt, so that every query keeps an active stream and its frontier can be checked. */
    private Fault stopSite(int site, boolean closes) {
        boolean byStream = random.nextBoolean();
        if (site == 0 || !simulation.getSource(site).isActive()) {
            return NO_TARGET;
        }
        AtomicBoolean ended = new AtomicBoolean();
        if (closes) {
            simulation.getAdministrator().closeSite(site, byStream);
        } else {
            simulation.getAdministrator().pauseSite(site, byStream, ended::get);
        }
        return new Fault("site " + site, () -> ended.set(true));
    }

    private Fault createQuery(boolean drops) {
        QuerySpec query = queries.drawLateQuery(simulation.getEventTime());
        Administrator administrator = simulation.getAdministrator();
        AtomicBoolean ended = new AtomicBoolean();
        administrator.createQuery(query, drops ? () -> administrator.dropQuery(query, ended::get) : () -> {});
        return new Fault(RandomQueries.describeQuery(query), () -> ended.set(true));
    }
}
