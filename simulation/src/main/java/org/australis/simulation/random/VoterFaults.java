package org.australis.simulation.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.simulation.CatalogChecker;
import org.australis.simulation.SimulatedCluster;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/**
 * Starts one fault of the catalog's voters. A random minority of them is unavailable, and is drawn again every few
 * seconds, while random nodes change and read the catalog.
 */
final class VoterFaults {
    private static final long MAX_MOVE_PERIOD_NANOS = 12 * Timestamps.SECOND;
    private static final long MAX_CALL_PERIOD_NANOS = Timestamps.SECOND;

    private final SimulatedWorld world;
    private final CatalogChecker checker;
    private final ClusterConfig config;
    private final SplittableRandom random;
    private final Consumer<String> scriptListener;
    private final List<Runnable> repairs = new ArrayList<>();
    private Scheduler.Timer moveTimer = () -> {};
    private Scheduler.Timer callTimer = () -> {};

    VoterFaults(SimulatedWorld world, SimulatedCluster cluster, long seed, Consumer<String> scriptListener) {
        this.world = world;
        checker = cluster.getCatalogChecker();
        config = cluster.getConfig();
        random = new SplittableRandom(seed);
        this.scriptListener = scriptListener;
    }

    SimulatedProcess drawVoter() {
        return world.getProcess(RandomQueries.pickElement(random, config.catalogVoters()));
    }

    /** Starts the fault. {@code diskFault} runs at one of the first moves, if the fault lasts that long. */
    Fault startFault(String description, Runnable diskFault) {
        moveMinority(random.nextInt(1, 3), diskFault);
        callCatalog();
        return new Fault(description, () -> {
            moveTimer.cancel();
            callTimer.cancel();
            repairMinority();
        });
    }

    private void moveMinority(int movesUntilDiskFault, Runnable diskFault) {
        repairMinority();
        List<String> voters = new ArrayList<>(config.catalogVoters());
        Collections.shuffle(voters, random);
        voters.subList(0, voters.size() / 2).forEach(name -> disableVoter(world.getProcess(name)));
        if (movesUntilDiskFault == 0) {
            scriptListener.accept("the disk fault, if any");
            diskFault.run();
        }
        moveTimer = world.schedule(
                random.nextLong(MAX_MOVE_PERIOD_NANOS), () -> moveMinority(movesUntilDiskFault - 1, diskFault));
    }

    private void disableVoter(SimulatedProcess voter) {
        FaultKind kind = RandomQueries.pickElement(
                random, List.of(FaultKind.NODE_SPLIT, FaultKind.NODE_SPLIT, FaultKind.PAUSE, FaultKind.POWER_LOSS));
        scriptListener.accept(kind + " of voter " + voter.getName());
        if (kind == FaultKind.NODE_SPLIT) {
            SimulatedNetwork.Split split = world.getNetwork().isolate(voter.getName());
            repairs.add(() -> world.getNetwork().heal(split));
        } else if (kind == FaultKind.POWER_LOSS) {
            voter.powerOff();
            repairs.add(() -> ClusterFaults.restartIfDown(voter));
        } else if (voter.isRunning()) {
            voter.pause();
            repairs.add(voter::resume);
        }
    }

    private void repairMinority() {
        repairs.forEach(Runnable::run);
        repairs.clear();
    }

    private void callCatalog() {
        checker.submitChange(RandomQueries.pickElement(random, config.nodes()).name());
        checker.checkRead(RandomQueries.pickElement(random, config.nodes()).name());
        callTimer = world.schedule(random.nextLong(MAX_CALL_PERIOD_NANOS), this::callCatalog);
    }
}
