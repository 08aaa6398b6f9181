package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CollectorSelectionTest {
    @ParameterizedTest
    @CsvSource({"2047, 8, -XX:+UseSerialGC", "2048, 3, -XX:+UseSerialGC", "2048, 4, -XX:+UseZGC"})
    void largeHeapOnALargeHostUsesZgc(int heapMebibytes, int hostCoreCount, String expectedOption) {
        assertThat(NodeJvmOptions.createOptions(heapMebibytes, 2, hostCoreCount))
                .filteredOn(option -> option.matches("-XX:\\+Use.*GC"))
                .containsExactly(expectedOption);
    }
}
