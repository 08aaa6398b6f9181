package org.australis.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.australis.core.batch.Batch;
import org.australis.core.io.Capacities;
import org.australis.core.io.Storage;
import org.australis.core.time.Span;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** Block n of each feed spans {@code [n, n + 1)}. */
class DamagedFeedTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.addProcess("node", "r1");

    @Test
    void flippedBitAnywhereDamagesOneBlockAtMostUntilItIsRepaired() {
        appendBlocks(openFeed(0), 5);
        SimulatedDisk intactDisk = process.getDisk().copy();
        String path = intactDisk.listFiles().getFirst();
        int damageCount = 0;
        for (long position = 0; position < intactDisk.getFileSize(path); position++) {
            process.restoreDisk(intactDisk.copy());
            process.getDisk().corruptFile(path, position);
            Feed feed = openFeed(5);
            assertThat(feed.getStableFrontier()).isEqualTo(5);
            for (Span span : scrubFeed(feed, 5)) {
                damageCount++;
                assertThat(span.to() - span.from()).isOne();
                assertThatThrownBy(() -> feed.read(0, 5)).hasMessageContaining("corrupt record");
                feed.repair(List.of(createSegment(span.from())));
                assertThat(feed.read(0, 5)).map(Segment::from).containsExactly(0L, 1L, 2L, 3L, 4L);
            }
            world.runFor(SECOND);
            process.powerOff();
            assertThat(scrubFeed(openFeed(5), 5)).isEmpty();
        }
        assertThat(damageCount).isGreaterThan(100);
    }

    @Test
    void truncatedAndDeletedSealedFilesAreDamagedSpans() {
        appendBlocks(openFeed(0), 4000);
        Storage storage = process.getEnvironment().storage();
        List<String> paths = process.getDisk().listFiles();
        storage.open(paths.get(0)).truncate(process.getDisk().getFileSize(paths.get(0)) - 1);
        storage.delete(paths.get(2));

        assertThat(scrubFeed(openFeed(4000), 4000)).containsExactly(new Span(1023, 1024), new Span(2048, 3072));
    }

    @Test
    void recoveryOpensNoSealedFile() {
        appendBlocks(openFeed(0), 10_000);
        process.crash();
        Storage storage = process.start().storage();
        AtomicInteger sealedOpenCount = new AtomicInteger();
        Storage countingStorage = (Storage) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Storage.class}, (_, method, arguments) -> {
                    if (method.getName().equals("open")
                            && arguments[0].toString().contains("_")) {
                        sealedOpenCount.incrementAndGet();
                    }
                    return method.invoke(storage, arguments);
                });

        Feed feed = new Feed(countingStorage, "feed", 0, 10_000, Capacities.DEFAULT);

        assertThat(process.getDisk().listFiles())
                .hasSize(10)
                .filteredOn(path -> !path.contains("_"))
                .hasSize(1);
        assertThat(sealedOpenCount).hasValue(0);
        assertThat(feed.read(0, 10_000)).hasSize(10_000);
    }

    @Test
    void blockThatIsRecoveredAfterAFailedSyncSurvivesAPowerLoss() {
        Feed feed = openFeed(0);
        appendBlocks(feed, 2);
        process.getDisk().failNextSync(_ -> true);
        feed.accept(createSegment(2));
        assertThat(world.tryRunUntil(feed.sync()::isDone, SECOND)).isFalse();

        Feed recovered = openFeed(0);
        assertThat(recovered.getStableFrontier()).isEqualTo(3);
        world.await(recovered.sync(), SECOND);
        process.powerOff();

        assertThat(openFeed(0).read(0, 3)).hasSize(3);
    }

    private Feed openFeed(long syncedEnd) {
        process.crash();
        return new Feed(process.start().storage(), "feed", 0, syncedEnd, Capacities.DEFAULT);
    }

    private void appendBlocks(Feed feed, int blockCount) {
        for (int index = 0; index < blockCount; index++) {
            feed.accept(createSegment(index));
            world.await(feed.sync(), SECOND);
        }
    }

    private static List<Span> scrubFeed(Feed feed, int blockCount) {
        for (int index = 0; index < blockCount; index++) {
            feed.scrubNextBlocks();
        }
        return feed.findDamagedSpans(BEGINNING, END);
    }

    private static Segment createSegment(long from) {
        return Segment.create(from, from + 1, Batch.EMPTY, List.of());
    }
}
