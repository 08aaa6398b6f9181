package org.australis.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.io.Capacities;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.dataflow.step.LaneMemory;
import org.australis.dataflow.step.StepResources;
import org.australis.testkit.SimulatedWorld;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** With a heap of 240 MiB, stable state may take 90 MiB, all lanes 105 MiB, and all holders 160 MiB. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MemoryGuardTest {
    private static final long MEBIBYTE = 1 << 20;

    private final class Fragment implements MemoryGuard.Replica, LaneMemory.Holder {
        long stableBytes;
        long tentativeBytes;
        boolean throwsOnRelease;
        boolean ignoresRelease;
        boolean isClosed;

        @Nullable
        RuntimeException failure;

        Fragment(long stableBytes, long tentativeBytes) {
            this.stableBytes = stableBytes;
            this.tentativeBytes = tentativeBytes;
            fragments.add(this);
            lanes.addHolder(this);
        }

        @Override
        public long estimateStateBytes() {
            return stableBytes;
        }

        @Override
        public long getStableBytes() {
            return stableBytes;
        }

        @Override
        public boolean isQueryRunning() {
            return true;
        }

        @Override
        public LaneMemory.Usage measureTentativeState() {
            measurementCount++;
            return new LaneMemory.Usage(tentativeBytes, 0, 0);
        }

        @Override
        public void onFailure(RuntimeException error) {
            failure = error;
            stableBytes = releaseBytes(stableBytes);
        }

        @Override
        public void discardTrailingLane() {
            throw new AssertionError("there is no trailing lane");
        }

        @Override
        public void discardTentativeState() {
            tentativeBytes = releaseBytes(tentativeBytes);
        }

        @Override
        public void onMemoryFailure(RuntimeException error) {
            close();
        }

        @Override
        public void close() {
            isClosed = true;
            stableBytes = 0;
            lanes.removeHolder(this);
        }

        private long releaseBytes(long byteCount) {
            if (throwsOnRelease) {
                throw new IllegalStateException("a defect of one fragment");
            }
            return ignoresRelease ? byteCount : 0;
        }
    }

    private final Environment environment = createEnvironment();
    private final LaneMemory lanes = new StepResources(environment).memory();
    private final List<Fragment> fragments = new ArrayList<>();
    private final MemoryGuard guard = new MemoryGuard(environment, fragments, lanes);
    private long measurementCount;

    @Test
    void errorInADiscardClosesOnlyThatReplica() {
        Fragment defective = new Fragment(0, 120 * MEBIBYTE);
        defective.throwsOnRelease = true;
        Fragment large = new Fragment(0, 110 * MEBIBYTE);
        Fragment small = new Fragment(0, MEBIBYTE);

        guard.enforceQuotas();

        assertThat(fragments).filteredOn(fragment -> fragment.isClosed).containsExactly(defective);
        assertThat(large.tentativeBytes).isZero();
        assertThat(small.tentativeBytes).isEqualTo(MEBIBYTE);
    }

    @Test
    void errorInAFailureClosesOnlyThatReplica() {
        Fragment defective = new Fragment(80 * MEBIBYTE, 0);
        defective.throwsOnRelease = true;
        Fragment small = new Fragment(20 * MEBIBYTE, 0);

        guard.enforceQuotas();

        assertThat(fragments).filteredOn(fragment -> fragment.isClosed).containsExactly(defective);
        assertThat(small.failure).isNull();
    }

    @Test
    void fragmentThatFreesNothingDoesNotHangTheNode() {
        Fragment defective = new Fragment(100 * MEBIBYTE, 100 * MEBIBYTE);
        defective.ignoresRelease = true;

        guard.enforceQuotas();

        assertThat(defective.failure).hasMessageContaining("memory quota");
    }

    @Test
    void discardsOfManyFragmentsTakeALinearNumberOfMeasurements() {
        for (int index = 0; index < 2_000; index++) {
            var _ = new Fragment(0, MEBIBYTE);
        }

        guard.enforceQuotas();

        assertThat(fragments)
                .filteredOn(fragment -> fragment.tentativeBytes > 0)
                .hasSize(105);
        assertThat(measurementCount).isLessThan(3L * fragments.size());
    }

    @Test
    void lanesGetWhatHoldersOfAHigherPriorityLeave() {
        environment.heap().openAccount(HeapBudget.Holder.REFERENCE_TABLES).setBytes(60 * MEBIBYTE);
        environment.heap().openAccount(HeapBudget.Holder.SELECTS).setBytes(40 * MEBIBYTE);
        Fragment large = new Fragment(30 * MEBIBYTE, 30 * MEBIBYTE);
        Fragment small = new Fragment(15 * MEBIBYTE, 15 * MEBIBYTE);
        guard.enforceQuotas();
        assertThat(large.tentativeBytes).isPositive();

        environment.heap().openAccount(HeapBudget.Holder.INPUT).setBytes(20 * MEBIBYTE);
        guard.enforceQuotas();
        assertThat(fragments)
                .filteredOn(fragment -> fragment.tentativeBytes > 0)
                .containsExactly(small);
        assertThat(large.failure).isNull();

        environment.heap().openAccount(HeapBudget.Holder.CATALOG).setBytes(60 * MEBIBYTE);
        small.tentativeBytes = MEBIBYTE;
        guard.enforceQuotas();
        assertThat(fragments).allMatch(fragment -> fragment.failure == null);
        assertThat(small.tentativeBytes).isPositive();

        environment.heap().openAccount(HeapBudget.Holder.CATALOG).setBytes(45 * MEBIBYTE);
        guard.enforceQuotas();
        assertThat(fragments).filteredOn(fragment -> fragment.failure != null).containsExactly(large);
    }

    private static Environment createEnvironment() {
        SimulatedWorld world = new SimulatedWorld(1);
        world.setCapacities(new Capacities(16_384, 4 << 20, 64 << 10, 32 << 20, 96 << 20, 240 * MEBIBYTE));
        return world.addProcess("node", "r01").start();
    }
}
