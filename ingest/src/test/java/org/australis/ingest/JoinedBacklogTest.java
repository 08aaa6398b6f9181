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

    @Test
    void historyBesideLiveRowsTravelsAsBacklog() {
        long historyEnd = 1000 * TICK;
        cluster.network.heal();
        cluster.world.runFor(historyEnd + 2 * SECOND);
        List<CompletableFuture<Void>> outcomes = new ArrayList<>(List.of(sendTick(historyEnd)));
        cluster.await(outcomes.getFirst());
        ArrivalRecorder recorder = new ArrivalRecorder(new ArrayList<>());
        cluster.findView(cluster.getMember(1).getName()).addObserver(recorder);

        for (long from = 0; from < historyEnd; from += TICK) {
            outcomes.add(sendTick(from));
        }
        outcomes.add(sendTick(historyEnd + TICK));
        outcomes.forEach(cluster::await);
        cluster.world.runFor(SECOND);

        assertThat(recorder.startTimes().stream()
                        .filter(from -> from < historyEnd)
                        .count())
                .as("history segments that started a deadline")
                .isZero();
        assertThat(recorder.startTimes()).contains(historyEnd + TICK);
    }

    @Test
    void reorderedSegmentsStayLive() {
        cluster.network.heal();
        cluster.world.runFor(5 * SECOND);
        cluster.await(sendTick(2 * SECOND));
        ArrivalRecorder recorder = new ArrivalRecorder(new ArrayList<>());
        cluster.findView(cluster.getMember(1).getName()).addObserver(recorder);
        cluster.await(sendTick(0));
        assertThat(recorder.startTimes()).contains(0L);
    }

    private record ArrivalRecorder(List<Long> startTimes) implements PartitionView.Observer {
        @Override
        public void onArrival(PartitionView.LiveArrival arrival) {
            startTimes.add(arrival.span().from());
        }

        @Override
        public void onCommit() {}

        @Override
        public void onDiscard() {}
    }

    private CompletableFuture<Void> sendTick(long from) {
        return site.sender.send(
                IngestCluster.listStreamNames(0), from, from + TICK, site.generateRows(from, from + TICK));
    }

    private TestSite createIsolatedSite() {
        cluster.createSite(0, IngestCluster.HOME);
        TestSite remoteSite = new TestSite(cluster, 0, "r03", 0);
        cluster.world.runFor(SECOND);
        cluster.network.isolate("r03");
        return remoteSite;
    }
}
