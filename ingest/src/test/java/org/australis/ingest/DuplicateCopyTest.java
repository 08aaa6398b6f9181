package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Map;
import org.australis.core.io.Storage;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class DuplicateCopyTest {
    /** The old directory returns by a power loss, or when a backup is extracted over the data directory. Its name sorts last. */
    @Test
    void oldDirectoryOfTheSameEpochDoesNotReplaceTheCurrentOne() {
        IngestCluster cluster = new IngestCluster(11, 1, 1, Map.of());
        TestSite site = cluster.startSite();
        SimulatedProcess member = cluster.getMember(0);
        Storage storage = member.getEnvironment().storage();
        for (String path : storage.listFiles("ingest")) {
            Storage.File source = storage.open(path);
            byte[] bytes = new byte[(int) source.size()];
            source.read(0, bytes, 0, bytes.length);
            Storage.File target = storage.open(path.replaceFirst("-[0-9a-f]{8}/", "-ffffffff/"));
            target.append(bytes, 0, bytes.length);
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
