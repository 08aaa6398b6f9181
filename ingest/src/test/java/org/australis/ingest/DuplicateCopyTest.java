package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.australis.core.io.Storage;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DuplicateCopyTest {
    /** The old directory returns by a power loss, or when a backup is extracted over the data directory. Its name sorts last. */
    @Test
    void oldDirectoryOfTheSameEpochDoesNotReplaceTheCurrentOne() {
        verifyRestart((_, bytes) -> bytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/log/", "checkpoint", "synced", "/offers/", "/"})
    void damagedOldDirectoryDoesNotBlockTheCurrentOne(String pathPart) {
        List<String> emptiedPaths = new ArrayList<>();
        verifyRestart((path, bytes) -> path.contains(pathPart) && emptiedPaths.add(path) ? new byte[0] : bytes);
        assertThat(emptiedPaths).isNotEmpty();
        verifyRestart((path, bytes) -> path.contains(pathPart) ? new byte[bytes.length] : bytes);
        verifyRestart((path, bytes) -> path.contains(pathPart) ? Arrays.copyOf(bytes, bytes.length / 2) : bytes);
        for (int index : new int[] {0, 4, 7, 40}) {
            verifyRestart((path, bytes) -> {
                if (path.contains(pathPart) && index < bytes.length) {
                    bytes[index] ^= 0x40;
                }
                return bytes;
            });
        }
    }

    /** {@code contentMapper} returns the content of a file in the old directory, given the original's path and content. */
    private static void verifyRestart(BiFunction<String, byte[], byte[]> contentMapper) {
        IngestCluster cluster = new IngestCluster(11, 1, 1, Map.of());
        TestSite site = cluster.startSite();
        SimulatedProcess member = cluster.getMember(0);
        Storage storage = member.getEnvironment().storage();
        for (String path : storage.listFiles("ingest")) {
            Storage.File source = storage.open(path);
            byte[] bytes = new byte[(int) source.size()];
            source.read(0, bytes, 0, bytes.length);
            Storage.File target = storage.open(path.replaceFirst("-[0-9a-f]{8}/", "-ffffffff/"));
            byte[] content = contentMapper.apply(path, bytes);
            target.append(content, 0, content.length);
            target.sync(() -> {});
        }
        cluster.world.runFor(5 * SECOND);
        site.finish();

        member.powerOff();
        member.restart();
        cluster.world.runFor(5 * SECOND);

        assertThat(cluster.getCommittedFrontier(member.getName())).isEqualTo(site.getBoundary());
        site.finishAndVerify();
        assertThat(member.getDisk().listFiles()).noneMatch(path -> path.contains("-ffffffff/"));
    }
}
