package org.australis.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Clock;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Storage;
import org.australis.core.io.Transport;
import org.junit.jupiter.api.Test;

/** A row costs 1 ms here and other work nothing, unless a test sets other scales. */
class CostModelTest {
    private static final double ROW_SCALE = (double) MILLISECOND / WorkKind.ROW.getUnitNanos();

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final List<String> log = new ArrayList<>();

    private final class Node {
        private final SimulatedProcess process;
        private final Scheduler scheduler;
        private long rowCount;

        Node(String name, SimulatedHost host) {
            process = world.addProcess(name, "region");
            process.assignHost(host);
            scheduler = process.start().scheduler();
        }

        Runnable createTask(String name, int taskRowCount) {
            return () -> {
                log.add(name + " at " + Math.round((double) world.getTime() / MILLISECOND));
                chargeRows(taskRowCount);
            };
        }

        void chargeRows(int count) {
            rowCount += count;
            process.chargeStep(count);
        }

        void saturateLoop() {
            chargeRows(1);
            scheduler.execute(this::saturateLoop);
        }
    }

    private record FrameHandler(Runnable frameListener) implements Transport.Handler {
        @Override
        public void onConnect() {}

        @Override
        public void onFrame(byte[] frame) {
            frameListener.run();
        }

        @Override
        public void onClose(String cause) {}
    }

    @Test
    void timerWaitsForTheRunningTask() {
        Node node = new Node("a", createHost(1));
        node.scheduler.execute(node.createTask("task", 30));
        node.scheduler.schedule(MILLISECOND, node.createTask("timer", 0));
        Scheduler.Timer cancelled = node.scheduler.schedule(MILLISECOND, node.createTask("cancelled", 0));
        world.schedule(10 * MILLISECOND, cancelled::cancel);
        world.runFor(SECOND);
        assertThat(log).containsExactly("task at 0", "timer at 30");
    }

    @Test
    void computationsRunByDeadlineAndYieldAfterTheirPhase() {
        Node node = new Node("a", createHost(1));
        node.scheduler.executeInBackground(0, node.createTask("background", 1));
        node.scheduler.executeComputation(3 * SECOND, node.createTask("third", 6));
        node.scheduler.executeComputation(SECOND, node.createTask("first", 6));
        node.scheduler.executeComputation(2 * SECOND, node.createTask("second", 6));
        node.scheduler.schedule(MILLISECOND, node.createTask("timer", 0));
        world.runFor(SECOND);
        assertThat(log).containsExactly("first at 0", "second at 6", "timer at 12", "third at 12", "background at 18");
    }

    @Test
    void backgroundTasksGetASmallShareOfASaturatedLoop() {
        Node node = new Node("a", createHost(1));
        node.scheduler.execute(node::saturateLoop);
        for (int index = 0; index < 1000; index++) {
            node.scheduler.executeInBackground(0, node.createTask("background", 1));
        }
        world.runFor(SECOND);
        // Foreground tasks also run within each background slice, which is a sixth to a fifth of the time.
        assertThat(log.size()).isBetween(50, 200);
    }

    @Test
    void processesShareTheCoresOfTheirHost() {
        SimulatedHost host = createHost(2);
        List<Node> nodes = List.of(new Node("a", host), new Node("b", host), new Node("c", host), new Node("d", host));
        nodes.forEach(node -> node.scheduler.execute(node::saturateLoop));
        world.runFor(SECOND);
        assertThat(nodes).allSatisfy(node -> assertThat(node.rowCount).isCloseTo(500, within(2L)));
        nodes.subList(1, 4).forEach(node -> node.process.crash());
        host.setSlowdown(4);
        world.runFor(SECOND);
        assertThat(nodes.getFirst().rowCount).isCloseTo(750, within(3L));
    }

    @Test
    void expensiveStepRunsOnAWorkerWhileTheLoopContinues() {
        Node node = new Node("a", createHost(2));
        CompletableFuture<Long> endTime = new CompletableFuture<>();
        node.scheduler.execute(() -> {
            node.chargeRows(5);
            assertThat(node.scheduler.canRunOnLoop(0)).isTrue();
            node.chargeRows(100);
            assertThat(node.scheduler.canRunOnLoop(0)).isFalse();
            CompletableFuture<Boolean> _ = node.scheduler.runOnWorker(false, () -> endTime.complete(world.getTime()));
        });
        node.scheduler.schedule(MILLISECOND, node.createTask("timer", 0));
        assertThat(world.await(endTime, SECOND)).isCloseTo(100 * MILLISECOND, within(1000L));
        assertThat(log).containsExactly("timer at 5");
    }

    @Test
    void pausedLoopStartsNoTask() {
        Node node = new Node("a", createHost(1));
        node.scheduler.execute(node.createTask("first", 10));
        node.scheduler.execute(node.createTask("second", 10));
        world.schedule(MILLISECOND, node.process::pause);
        world.schedule(500 * MILLISECOND, node.process::resume);
        world.runFor(SECOND);
        assertThat(log).containsExactly("first at 0", "second at 500");
    }

    @Test
    void fileCallsAreChargedAfterARestart() {
        SimulatedHost host = createHost(1);
        host.setScales(new CostScales(0, 0, 1000));
        Node node = new Node("a", host);
        node.process.restart();
        Scheduler scheduler = node.process.getEnvironment().scheduler();
        Storage storage = node.process.getEnvironment().storage();
        scheduler.execute(() -> storage.open("file").append(new byte[1000], 0, 1000));
        scheduler.execute(node.createTask("next", 0));
        world.runFor(SECOND);
        // One wake-up, one task, two calls and the bytes.
        assertThat(log).containsExactly("next at " + (100 + 2 + 20 + 2));
        assertThat(node.process.getWorkAccount().getUnitCount(WorkKind.FILE_BYTE))
                .isEqualTo(1000);
    }

    @Test
    void frameLeavesAfterItsTaskAndIsChargedAtBothEnds() {
        SimulatedHost host = createHost(2);
        Node sender = new Node("a", host);
        Node receiver = new Node("b", host);
        world.getNetwork().setDefaultRoundTrips(0, 0);
        receiver.process.getEnvironment().transport().listen(_ -> new FrameHandler(receiver.createTask("frame", 0)));
        Transport.Connection connection =
                sender.process.getEnvironment().transport().connect("b", new FrameHandler(() -> {}));
        world.runFor(SECOND);
        sender.scheduler.execute(() -> {
            connection.send(new byte[100]);
            connection.close();
            sender.chargeRows(40);
        });
        world.runFor(SECOND);
        assertThat(log).containsExactly("frame at 1040");
        for (Node node : List.of(sender, receiver)) {
            assertThat(node.process.getWorkAccount().getUnitCount(WorkKind.FRAME))
                    .isEqualTo(1);
            assertThat(node.process.getWorkAccount().getUnitCount(WorkKind.FRAME_BYTE))
                    .isEqualTo(100);
        }
    }

    @Test
    void clockAdvancesWithinATaskAndTheLongestTaskIsRecorded() {
        Node node = new Node("a", createHost(1));
        Clock clock = node.process.getEnvironment().clock();
        node.scheduler.execute(() -> {
            long endNanos = clock.monotonicNanos() + 12 * MILLISECOND;
            while (clock.monotonicNanos() < endNanos) {
                node.chargeRows(4);
                assertThat(node.scheduler.canRunOnLoop(0)).isTrue();
            }
            node.scheduler.schedule(MILLISECOND, node.createTask("timer", 1));
        });
        world.runFor(SECOND);
        assertThat(log).containsExactly("timer at 13");
        assertThat(node.process.getWorkAccount().takeLongestTask())
                .isEqualTo(new WorkAccount.Task(12 * MILLISECOND, "step x3, row x12"));
    }

    @Test
    void idleLoopCoalescesItsWakeUps() {
        Node node = new Node("a", createHost(1));
        node.scheduler.scheduleRepeatedly(MILLISECOND, node.createTask("timer", 0));
        world.runFor(600 * MILLISECOND);
        assertThat(log.size()).isCloseTo(100, within(5));
    }

    private SimulatedHost createHost(int coreCount) {
        SimulatedHost host = world.createHost(coreCount);
        host.setScales(new CostScales(ROW_SCALE, 0, 0));
        return host;
    }
}
