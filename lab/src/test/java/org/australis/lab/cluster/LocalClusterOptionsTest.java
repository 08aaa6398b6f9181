package org.australis.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.lab.wan.WanProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterOptionsTest {
    private static List<String> listVoters(int regionCount, int nodesPerRegion) {
        return new LocalClusterOptions(regionCount, nodesPerRegion, WanProfile.RING)
                .createConfig(IntStream.range(1, 5000).iterator())
                .catalogVoters();
    }

    @Test
    void spreadsAnOddNumberOfVotersOverTheRegions() {
        assertThat(listVoters(12, 3)).containsExactly("r01-n03", "r03-n03", "r05-n03", "r08-n03", "r10-n03");
        assertThat(listVoters(4, 1)).containsExactly("r01-n01", "r02-n01", "r03-n01");
        assertThat(listVoters(2, 2)).containsExactly("r01-n02", "r01-n01", "r02-n02");
        assertThat(listVoters(1, 2)).containsExactly("r01-n02");
    }

    @Test
    void givesConcurrentClustersDisjointPorts(@TempDir Path directory) {
        List<Integer> ports = IntStream.range(0, 8)
                .parallel()
                .boxed()
                .flatMap(_ -> {
                    try {
                        return new PortAllocator(directory.resolve("ports")).reservePorts(directory, 700).stream();
                    } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                    }
                })
                .toList();
        assertThat(ports).hasSizeGreaterThanOrEqualTo(8 * 700).allMatch(port -> port < 32_768);
        assertThat(new HashSet<>(ports)).hasSameSizeAs(ports);
    }

    @Test
    void allowsAtMostAThousandNodes() {
        assertThat(listVoters(10, 100)).hasSize(5);
        assertThatThrownBy(() -> listVoters(7, 143)).hasMessageContaining("1 to 1000 nodes");
    }
}
