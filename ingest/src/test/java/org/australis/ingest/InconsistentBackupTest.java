package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import org.australis.core.io.Storage;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

/** A backup of running nodes reads its files at different times. */
class InconsistentBackupTest {
    @Test
    void memberWhoseCheckpointIsAheadOfItsLogDoesNotLead() {
        IngestCluster cluster = new IngestCluster(11, 3, 1, Map.of());
        TestSite site = cluster.startSite();
        List<SimulatedProcess> members = List.of(cluster.getMember(0), cluster.getMember(1));
        SimulatedProcess first = members.getFirst();
        cluster.world.runFor(SECOND);
        long backupBoundary = site.getAcknowledgedBoundary();
        List<SimulatedDisk> backups =
                members.stream().map(member -> member.getDisk().copy()).toList();
        cluster.world.runFor(SECOND / 2);
        site.finish();
        cluster.world.runFor(20 * SECOND);
        String path = first.getDisk().listFiles().stream()
                .filter(file -> file.endsWith("/checkpoint"))
                .findFirst()
                .orElseThrow();
        byte[] checkpoint = new byte[(int) first.getDisk().getFileSize(path)];
        first.getEnvironment().storage().open(path).read(0, checkpoint, 0, checkpoint.length);

        SimulatedProcess backupHost = cluster.world.addProcess("backup", IngestCluster.HOME);
        backupHost.restoreDisk(backups.getFirst());
        Storage.File file = backupHost.start().storage().open(path);
        file.truncate(0);
        file.append(checkpoint, 0, checkpoint.length);
        file.sync(file::close);
        cluster.world.runFor(SECOND);
        first.restoreDisk(backupHost.getDisk().copy());
        members.getLast().restoreDisk(backups.getLast());
        members.forEach(SimulatedProcess::restart);
        cluster.world.runFor(60 * SECOND);

        for (SimulatedProcess member : members) {
            PartitionView view = cluster.findView(member.getName());
            assertThat(view.getRetainedFrom()).isEqualTo(BEGINNING);
            assertThat(TestSite.formatRows(ViewReads.readRows(view, 0, backupBoundary)))
                    .isNotEmpty()
                    .isEqualTo(TestSite.formatRows(site.generateRows(0, backupBoundary)));
        }
    }
}
