package org.australis.dataflow.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.ReplayGate;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class ReplayGateTest {
    private static final int FRAGMENT_COUNT = 100;
    private static final int UPDATE_COUNT = 1000;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final ReplayGate gate =
            new ReplayGate(world.addProcess("node", "r01").start().scheduler());
    private final List<String> completedTasks = new ArrayList<>();

    @Test
    void oneBusyFragmentAmongManyNeverClosesTheGate() {
        for (int index = 0; index < UPDATE_COUNT; index++) {
            gate.update(1, FRAGMENT_COUNT);
            assertThat(gate.isOpen()).isTrue();
        }
    }

    @Test
    void postponedTasksRunOnceAndInOrderAsSoonAsTheNodeIsNotLate() {
        for (int index = 0; index < UPDATE_COUNT && gate.isOpen(); index++) {
            updateGate(FRAGMENT_COUNT);
        }
        gate.runWhenOpen(() -> completedTasks.add("first"));
        gate.runWhenOpen(() -> completedTasks.add("second"));
        updateGate(FRAGMENT_COUNT);
        assertThat(completedTasks).isEmpty();

        updateGate(0);
        assertThat(completedTasks).containsExactly("first", "second");
        updateGate(0);
        gate.runWhenOpen(() -> completedTasks.add("third"));
        assertThat(completedTasks).containsExactly("first", "second", "third");
    }

    @Test
    void nodeThatStaysLatePostponesMostReplayButStarvesNone() {
        int openCount = 0;
        for (int index = 0; index < UPDATE_COUNT; index++) {
            gate.runWhenOpen(() -> completedTasks.add("task"));
            updateGate(FRAGMENT_COUNT);
            openCount += gate.isOpen() ? 1 : 0;
        }
        assertThat(openCount).isLessThan(UPDATE_COUNT / 2);
        assertThat(completedTasks).hasSizeBetween(UPDATE_COUNT * 9 / 10, UPDATE_COUNT);
    }

    @Test
    void replicasThatWaitForOneLatePeerCloseTheGateOfANodeWithManyScans() {
        for (int index = 0; index < 3; index++) {
            updateGate(FRAGMENT_COUNT / 10);
        }

        assertThat(gate.isOpen()).isFalse();
    }

    private void updateGate(int busyCount) {
        gate.update(busyCount, FRAGMENT_COUNT);
        world.runFor(Timestamps.MILLISECOND);
    }
}
