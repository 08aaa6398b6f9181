package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Map;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class DamagedOnlyCopyTest {
    @Test
    void damagedEntryOfTheOnlyHolderBecomesAGap() {
        IngestCluster cluster = new IngestCluster(11, 1, 1, Map.of());
        TestSite site = cluster.startSite();
        cluster.world.runFor(30 * SECOND);
        site.finish();
        cluster.world.runFor(5 * SECOND);
        SimulatedProcess member = cluster.getMember(0);
        String path = member.getDisk().listFiles().stream()
                .filter(file -> file.contains("/log/") && file.endsWith(".log"))
                .toList()
                .get(1);
        member.getDisk().corruptFile(path, 1000);
        member.restart();
        cluster.world.runFor(60 * SECOND);

        PartitionView view = cluster.findView(member.getName());
        long gapEnd = view.getRetainedFrom();
        assertThat(gapEnd).isStrictlyBetween(BEGINNING, site.getBoundary());
        assertThat(TestSite.formatRows(ViewReads.readRows(view, gapEnd, END)))
                .isEqualTo(TestSite.formatRows(
                        site.generateRows(0, site.getBoundary()).slice(gapEnd, END)));
        assertThat(member.getDisk().listFiles()).contains(path + ".damaged");
    }
}
