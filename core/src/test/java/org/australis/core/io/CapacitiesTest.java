package org.australis.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CapacitiesTest {
    /** The usable sizes of heaps of 64, 96 and 128 MiB. */
    @ParameterizedTest
    @ValueSource(longs = {60, 90, 120})
    void smallHeapHoldsTheLanesTheCopiesOfALargeStepAndTheNodeObjects(long heapMebibytes) {
        Capacities capacities = createCapacities(heapMebibytes).reserveNodeObjects();

        long laneBytes = capacities.heapBytes() / 2;
        long copyBytes = 3 * capacities.getFragmentQuotaBytes();
        assertThat(laneBytes + copyBytes + (20 << 20)).isBetween((heapMebibytes - 1) << 20, heapMebibytes << 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {161, 241, 65_536})
    void largeHeapKeepsItsQuotas(long heapMebibytes) {
        assertThat(createCapacities(heapMebibytes).reserveNodeObjects()).isEqualTo(createCapacities(heapMebibytes));
    }

    @ParameterizedTest
    @ValueSource(longs = {4096, 16_384, 65_536})
    void quotaOfAFragmentFollowsTheHeap(long heapMebibytes) {
        assertThat(createCapacities(heapMebibytes).getFragmentQuotaBytes()).isEqualTo((heapMebibytes << 20) / 8);
        assertThat(createCapacities(heapMebibytes).getSegmentQuotaBytes()).isEqualTo(512 << 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 16, 128, 512, 4096})
    void stateMovesToFilesBeforeALowerQuota(long quotaMebibytes) {
        Capacities capacities = createCapacities(4096).limitFragmentQuota(quotaMebibytes << 20);

        assertThat(capacities.getFragmentQuotaBytes()).isEqualTo(Math.min(512, quotaMebibytes) << 20);
        assertThat(capacities.maxHeapStateBytes()).isEqualTo(Math.min(32 << 20, quotaMebibytes << 18));
    }

    private static Capacities createCapacities(long heapMebibytes) {
        return new Capacities(16_384, 4 << 20, 64 << 10, 32 << 20, 96 << 20, heapMebibytes << 20);
    }
}
