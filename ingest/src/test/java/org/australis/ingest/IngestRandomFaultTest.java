package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded crashes, power losses, disk losses, pauses and splits. Two sources send different rows for the same spans, so
 * two primaries that both committed would disagree. The system properties {@code ingest.firstSeed} and {@code
 * ingest.seedCount} select the seeds.
 */
class IngestRandomFaultTest {
    /** Seeds that have found a bug. */
    private static final long[] REGRESSION_SEEDS = {111, 125, 466, 609, 819};

    private final Map<Long, Long> digestsByTick = new HashMap<>();
    private final IdentityHashMap<PartitionView, Long> checkedTicks = new IdentityHashMap<>();
    private final Map<String, SimulatedDisk> diskBackups = new HashMap<>();
    private IngestCluster cluster;
    private SimulatedWorld world;
    private SplittableRandom random;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("ingest.firstSeed", 1);
        return LongStream.concat(
                LongStream.of(REGRESSION_SEEDS),
                LongStream.range(firstSeed, firstSeed + Long.getLong("ingest.seedCount", 30)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void membersAgreeAndKeepEachAcknowledgedRowOnce(long seed) {
        cluster = new IngestCluster(seed, 2 + (int) (seed % 3), 2 + (int) (seed % 2), Map.of());
        world = cluster.world;
        random = world.createRandom();
        List<TestSite> sources = List.of(cluster.createSite(0, HOME), new TestSite(cluster, 0, "r02", 1));
        sources.forEach(TestSite::start);
        cluster.listNodeNames()
                .forEach(node -> world.getProcess(node).getDisk().setSyncLatency(random.nextLong(1, 30) * MILLISECOND));
        checkCommittedRows();

        for (int step = 0; step < 50; step++) {
            injectFault(sources);
            world.runFor(random.nextBoolean() ? random.nextLong(100 * MILLISECOND) : random.nextLong(3 * SECOND));
        }
        cluster.network.heal();
        cluster.listNodeNames().forEach(node -> revive(world.getProcess(node)));
        world.runFor(SECOND);
        sources.forEach(TestSite::stop);
        sources.forEach(TestSite::finish);

        long boundary = Math.min(sources.get(0).getBoundary(), sources.get(1).getBoundary());
        cluster.awaitConvergence(boundary);
        List<Batch> expected = new ArrayList<>();
        for (long tick = 0; tick < boundary / TestSite.TICK; tick++) {
            assertThat(sources.get(0).isAcknowledged(tick))
                    .as("one source wins tick %d", tick)
                    .isNotEqualTo(sources.get(1).isAcknowledged(tick));
            Batch rows = sources.get(sources.get(0).isAcknowledged(tick) ? 0 : 1)
                    .generateRows(tick * TestSite.TICK, (tick + 1) * TestSite.TICK);
            recordDigest(tick, rows);
            expected.add(rows);
        }
        for (String member : cluster.getEntry().members()) {
            assertThat(TestSite.formatRows(
                            ViewReads.readRows(cluster.findView(member), Timestamps.BEGINNING, boundary)))
                    .isEqualTo(TestSite.formatRows(Batch.concatenate(expected)));
        }
    }

    /** Every node that has a view must read the same rows below its committed frontier, at all times. */
    private void checkCommittedRows() {
        for (String node : cluster.listNodeNames()) {
            PartitionView view = cluster.findView(node);
            long frontier = cluster.getCommittedFrontier(node);
            if (view != null && frontier > 0) {
                long tick = Math.max(
                        checkedTicks.getOrDefault(view, 0L),
                        Math.ceilDiv(Math.max(0, view.getRetainedFrom()), TestSite.TICK));
                for (; tick < frontier / TestSite.TICK; tick++) {
                    recordDigest(tick, ViewReads.readRows(view, tick * TestSite.TICK, (tick + 1) * TestSite.TICK));
                }
                checkedTicks.put(view, tick);
            }
        }
        world.schedule(100 * MILLISECOND, this::checkCommittedRows);
    }

    private void recordDigest(long tick, Batch rows) {
        long digest = RowHash.computeDigest(rows);
        assertThat(digestsByTick.computeIfAbsent(tick, _ -> digest))
                .as("digest of tick %d", tick)
                .isEqualTo(digest);
    }

    private void injectFault(List<TestSite> sources) {
        List<String> targets = random.nextInt(4) == 0
                ? cluster.listNodeNames()
                : cluster.getEntry().members();
        SimulatedProcess target = world.getProcess(targets.get(random.nextInt(targets.size())));
        switch (random.nextInt(12)) {
            case 0 -> stopForAWhile(target, target::crash);
            case 1, 2 -> stopForAWhile(target, target::powerOff);
            case 3 -> stopForAWhile(target, target::pause);
            case 4, 5 -> {
                if (hasOtherCompleteCopy(target)) {
                    SimulatedDisk backup = diskBackups.remove(target.getName());
                    stopForAWhile(target, backup == null ? target::eraseDisk : () -> target.restoreDisk(backup));
                }
            }
            case 6 -> diskBackups.put(target.getName(), target.getDisk().copy());
            case 7 -> healLater(cluster.network.isolate(random.nextBoolean() ? target.getName() : target.getRegion()));
            case 8 -> healLater(cluster.network.isolate("catalog"));
            default -> splitRandomly(sources);
        }
    }

    /** Acknowledged rows are promised to survive only while one copy does. */
    private boolean hasOtherCompleteCopy(SimulatedProcess target) {
        long commitIndex = cluster.listNodeNames().stream()
                .map(cluster::findMember)
                .filter(Objects::nonNull)
                .mapToLong(member -> member.getStore().getCommitted().getLastIndex())
                .reduce(0, Math::max);
        return cluster.getEntry().members().stream()
                .filter(node -> !node.equals(target.getName()))
                .map(cluster::findMember)
                .anyMatch(member -> member != null
                        && member.getEntry().equals(cluster.getEntry())
                        && member.getStore()
                                        .getCommitted()
                                        .getLastPosition()
                                        .term()
                                        .epoch()
                                == cluster.getEntry().epoch()
                        && member.getStore().getCommitted().getLastIndex() == commitIndex
                        && member.getStore().getLogged().getLatestTime() > world.getTime() - SECOND
                        && member.getStore().getLog().getRetainedFrom() == Timestamps.BEGINNING);
    }

    private void splitRandomly(List<TestSite> sources) {
        List<String> names = new ArrayList<>(cluster.listNodeNames());
        names.add("catalog");
        sources.forEach(source -> names.add(source.endpoint.name()));
        Collections.shuffle(names, random);
        int size = random.nextInt(1, names.size());
        List<String> first = names.subList(0, size);
        List<String> second = names.subList(size, random.nextBoolean() ? names.size() : size + 1);
        healLater(
                random.nextInt(4) == 0
                        ? cluster.network.splitOneWay(first, second)
                        : cluster.network.split(first, second));
    }

    private void healLater(SimulatedNetwork.Split split) {
        world.schedule(random.nextLong(7 * SECOND), () -> cluster.network.heal(split));
    }

    private void stopForAWhile(SimulatedProcess target, Runnable fault) {
        if (target.isRunning() && !target.isPaused()) {
            fault.run();
            world.schedule(random.nextLong(random.nextBoolean() ? SECOND : 7 * SECOND), () -> revive(target));
        }
    }

    private static void revive(SimulatedProcess process) {
        if (!process.isRunning()) {
            process.restart();
        } else if (process.isPaused()) {
            process.resume();
        }
    }
}
