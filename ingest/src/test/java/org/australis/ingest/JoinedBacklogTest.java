package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.TestSite.TICK;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A quiet source in another region is cut off from all members (N817). */
class JoinedBacklogTest {
    private final IngestCluster cluster = new IngestCluster(817);
    private final TestSite site = createIsolatedSite();

    @Test
    void backlogTakesFewEntries() {
        site.start();
        cluster.world.runFor(60 * SECOND);
        site.stop();
        cluster.network.heal();

        site.finishAndVerify();
        assertThat(cluster.findMember(cluster.getMember(0).getName())
                        .getStore()
                        .getLog()
                        .getLastIndex())
                .isLessThan(100);
    }

    @Test
    void onlyTheFaultyPartsAreRefused() {
        List<CompletableFuture<Void>> outcomes = new ArrayList<>();
        for (int tick = 0; tick < 30; tick++) {
            long time = (tick == 10 ? 11 : tick) * TICK;
            outcomes.add(site.sender.send(
                    IngestCluster.listStreamNames(0),
                    tick * TICK,
                    (tick + 1) * TICK,
                    TestSite.buildRows(time, 0, tick == 20 ? 1 : 0, tick)));
        }
        cluster.world.runFor(2 * SECOND);
        cluster.network.heal();
        cluster.world.runUntil(() -> outcomes.stream().allMatch(CompletableFuture::isDone), 20 * SECOND);

        assertThat(outcomes)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .containsExactly(outcomes.get(10), outcomes.get(20));
        assertThat(outcomes.get(20).exceptionNow()).hasMessageContaining("row 1, column 'site'");
        assertThat(ViewReads.readRows(cluster.findView(cluster.getMember(2).getName()), BEGINNING, END)
                        .rowCount())
                .isEqualTo(28);
    }

    private TestSite createIsolatedSite() {
        cluster.createSite(0, IngestCluster.HOME);
        TestSite remoteSite = new TestSite(cluster, 0, "r03", 0);
        cluster.world.runFor(SECOND);
        cluster.network.isolate("r03");
        return remoteSite;
    }
}
