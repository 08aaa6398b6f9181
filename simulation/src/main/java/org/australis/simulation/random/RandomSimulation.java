package org.australis.simulation.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.Capacities;
import org.australis.core.io.Timeouts;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.simulation.Simulation;
import org.australis.simulation.history.History;
import org.australis.simulation.invariant.Correction;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;

/** A simulation whose topology, network, queries and faults are all drawn from one seed. */
public final class RandomSimulation implements SeededSimulation {
    private static final long MILLISECOND = Timestamps.MILLISECOND;
    private static final long SHORT_RETENTION_NANOS = 5 * Timestamps.SECOND;
    private static final long SLOW_FAULT_NANOS = Correction.BOUND_NANOS + 5 * Timestamps.SECOND;
    /** On the longest links, the planner refuses a 1 s bound for a query with several stages. */
    private static final long MAX_RAISED_DELAY_NANOS = 1500 * MILLISECOND;

    private final SimulatedWorld world;
    private final SplittableRandom random;
    private final List<FaultKind> faultKinds;
    private final boolean drawsCapacities;
    private List<QueryTemplate> templates;
    private final List<String> script = new ArrayList<>();
    private boolean hasLatentDamage;
    private boolean drawsBackups;
    private boolean hasIndependentBoundaries;

    /**
     * Creates a simulation that draws from {@code faultKinds}. With none, it runs without faults.
     *
     * @param drawsCapacities whether two thirds of the seeds run with small {@link Capacities}
     */
    public RandomSimulation(long seed, List<FaultKind> faultKinds, boolean drawsCapacities) {
        this(seed, faultKinds, drawsCapacities, false);
    }

    /** With {@code drawsChains}, the queries are chains of up to eight stages that detect an untrue row. */
    public RandomSimulation(long seed, List<FaultKind> faultKinds, boolean drawsCapacities, boolean drawsChains) {
        templates = drawsChains ? QueryTemplate.CHAINS : QueryTemplate.STANDARD;
        world = new SimulatedWorld(seed);
        random = world.createRandom();
        this.faultKinds = faultKinds;
        this.drawsCapacities = drawsCapacities;
    }

    /** Draws the queries from {@link QueryTemplate#RUNNING}. */
    public RandomSimulation enableViews() {
        templates = QueryTemplate.RUNNING;
        return this;
    }

    /** Adds a {@link BackupEpisode} to each episode of faults. */
    public RandomSimulation enableBackups() {
        drawsBackups = true;
        return this;
    }

    /** See {@link InputData#hasIndependentBoundaries}. */
    public RandomSimulation enableIndependentBoundaries() {
        hasIndependentBoundaries = true;
        return this;
    }

    @Override
    public SimulatedWorld getWorld() {
        return world;
    }

    /** Runs and verifies the simulation. A failure names the seed and lists the set-up and the faults. */
    @Override
    public History run() {
        try {
            Topology topology = new Topology(random.nextInt(2, 6), random.nextInt(2, 4), random.nextInt(1, 3));
            script.add(topology.toString());
            // A source of its own, so that a seed has the same queries and faults with the default capacities.
            SplittableRandom capacityRandom = new SplittableRandom(~world.getSeed());
            if (drawsCapacities && capacityRandom.nextInt(3) > 0) {
                world.setCapacities(RandomCapacities.drawCapacities(capacityRandom));
                script.add(world.getCapacities().toString());
                if (capacityRandom.nextInt(4) == 0) {
                    Timeouts timeouts = RandomCapacities.drawTimeouts(capacityRandom);
                    world.setTimeouts(timeouts);
                    script.add(timeouts.toString());
                }
            }
            Map<List<String>, Long> roundTrips = drawRoundTrips(topology);
            long retentionNanos = random.nextInt(4) == 0 ? SHORT_RETENTION_NANOS : Timestamps.END;
            if (retentionNanos != Timestamps.END) {
                script.add("table retention " + Durations.formatDuration(retentionNanos));
            }
            RandomQueries randomQueries = new RandomQueries(random, retentionNanos != Timestamps.END, templates);
            List<QuerySpec> queries = Stream.generate(randomQueries::drawInitialQuery)
                    .limit(random.nextInt(1, 5))
                    .toList();
            queries.forEach(query -> script.add(RandomQueries.describeQuery(query)));
            configureNetwork(roundTrips, queries);
            int lateSiteCount = random.nextInt(3) == 0 ? random.nextInt(1, Math.min(4, topology.getSiteCount())) : 0;
            Simulation simulation = new Simulation(
                    world,
                    topology,
                    new InputData(world.getSeed(), hasIndependentBoundaries),
                    queries,
                    topology.getSiteCount() - lateSiteCount,
                    retentionNanos,
                    MAX_RAISED_DELAY_NANOS);
            if (lateSiteCount > 0) {
                world.schedule(random.nextInt(15_000) * MILLISECOND, () -> {
                    recordStep("the last " + lateSiteCount + " sites are added");
                    simulation.addRemainingSites();
                });
            }
            script.add(describePlacement(simulation.getCluster().getCatalog()));
            FaultInjector injector = new FaultInjector(simulation, topology, randomQueries, random, this::recordStep);
            for (int episode = random.nextInt(1, 4); episode > 0 && !faultKinds.isEmpty(); episode--) {
                long durationNanos = scheduleEpisode(injector);
                if (drawsBackups && !hasLatentDamage) {
                    new BackupEpisode(world, simulation.getCluster(), random, this::recordStep).run(durationNanos);
                } else {
                    world.runFor(durationNanos);
                }
            }
            return simulation.verify();
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(
                    failure.getMessage() + "\n  " + String.join("\n  ", script) + "\n  reproduce with: "
                            + formatCommand(),
                    failure);
        }
    }

    private void recordStep(String description) {
        script.add(String.format(Locale.ROOT, "%.3f: %s", world.getTime() / 1e9, description));
    }

    private String formatCommand() {
        String command = "australis soak " + world.getSeed() + " 1" + (drawsCapacities ? "" : " --default-capacities")
                + (templates.equals(QueryTemplate.CHAINS) ? " --chains" : "")
                + (templates.equals(QueryTemplate.RUNNING) ? " --views" : "") + (drawsBackups ? " --backups" : "")
                + (hasIndependentBoundaries ? " --independent-boundaries" : "");
        return faultKinds.equals(FaultKind.ALL)
                ? command
                : command + " --faults "
                        + faultKinds.stream().map(FaultKind::name).collect(Collectors.joining(","));
    }

    /** Draws round trips of up to 140 ms, above which the planner refuses some placements of a 1 s bound. */
    private Map<List<String>, Long> drawRoundTrips(Topology topology) {
        Map<List<String>, Long> roundTrips = new LinkedHashMap<>();
        List<String> regions = topology.listRegions();
        for (int first = 0; first < regions.size(); first++) {
            for (int second = 0; second < first; second++) {
                roundTrips.put(List.of(regions.get(first), regions.get(second)), random.nextInt(10, 140) * MILLISECOND);
            }
        }
        return roundTrips;
    }

    /** Without a 1 s bound, the round trips are scaled up to the 250 ms of the benchmark's ring. */
    private void configureNetwork(Map<List<String>, Long> roundTrips, List<QuerySpec> queries) {
        boolean hasTightBound = queries.stream().anyMatch(query -> query.maxDelayNanos() <= Timestamps.SECOND);
        roundTrips.forEach((link, roundTrip) -> world.getNetwork()
                .setRoundTrip(link.getFirst(), link.getLast(), hasTightBound ? roundTrip : roundTrip * 250 / 140));
    }

    /**
     * Schedules up to three overlapping faults, and returns the time until the next episode. That may begin during the correction, except after a lost disk:
     * the promises need one replica of everything to survive.
     */
    private long scheduleEpisode(FaultInjector injector) {
        long durationNanos = 0;
        boolean erasesDisk = false;
        List<FaultKind> weightedKinds = faultKinds.stream()
                .flatMap(kind -> Collections.nCopies(kind.getWeight(), kind).stream())
                .toList();
        for (int faultCount = RandomQueries.pickElement(random, List.of(1, 1, 2, 3)); faultCount > 0; faultCount--) {
            FaultKind kind = RandomQueries.pickElement(random, weightedKinds);
            if (kind.losesData() && (erasesDisk || hasLatentDamage)) {
                continue;
            }
            erasesDisk |= kind.losesData();
            hasLatentDamage |= kind.leavesLatentDamage();
            long startDelay = random.nextInt(5000) * MILLISECOND;
            long faultNanos =
                    random.nextInt(200, RandomQueries.pickElement(random, List.of(3000, 12_000, 40_000))) * MILLISECOND
                            + (kind.isSlowActing() && random.nextInt(4) > 0 ? SLOW_FAULT_NANOS : 0);
            durationNanos = Math.max(durationNanos, startDelay + faultNanos);
            world.schedule(startDelay, () -> {
                Fault fault = injector.startFault(kind);
                script.add(String.format(
                        Locale.ROOT,
                        "%.3f to %.3f: %s %s",
                        world.getTime() / 1e9,
                        (world.getTime() + faultNanos) / 1e9,
                        kind,
                        fault.description()));
                world.schedule(faultNanos, fault.repair());
            });
        }
        return durationNanos
                + (erasesDisk || drawsBackups ? Correction.BOUND_NANOS : random.nextInt(8000) * MILLISECOND);
    }

    private static String describePlacement(CatalogSnapshot catalog) {
        Stream<String> partitions =
                catalog.list(PartitionEntry.KIND).stream().map(entry -> entry.id() + " " + entry.members());
        Stream<String> queries = catalog.list(QueryEntry.KIND).stream()
                .map(entry -> entry.name() + " "
                        + entry.stages().stream()
                                .map(QueryEntry.StageAssignment::replicasByPartition)
                                .toList());
        return Stream.concat(partitions, queries).collect(Collectors.joining("; "));
    }
}
