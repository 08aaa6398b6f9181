package org.australis.transport.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.FileId;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.storage.ImmutableFileWriter;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.session.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileTransferTest {
    private static final String DIRECTORY = "files";
    private static final int LARGE_SIZE = 12 << 20;

    private final TestNetwork network = new TestNetwork();
    private final SimulatedWorld world = network.world;
    private final Endpoint receiver = network.startNode("a");
    private byte[] content = {};

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4091, 4092, 4093, 8184, 261_888, 1_000_000})
    void savedCopySurvivesAPowerLoss(int size) {
        FileId id = startHolder("b", size);

        ImmutableFile copy = awaitFile(fetchFile(id, "b"));
        world.await(ImmutableFile.saveFiles(receiver.environment(), DIRECTORY, List.of(copy)), SECOND);
        world.getProcess("a").powerOff();
        Storage storage = network.restartNode("a").storage();

        ImmutableFile reopened = ImmutableFile.open(storage, DIRECTORY, id);
        assertThat(reopened.readBytes(0, size)).isEqualTo(content);
        assertThat(reopened.readBytes(size / 3, size / 2))
                .isEqualTo(Arrays.copyOfRange(content, size / 3, size / 3 + size / 2));
        assertThat(ImmutableFile.isIntact(storage.open(ImmutableFile.formatPath(DIRECTORY, id)), id.hash()))
                .isTrue();
        FileFormats.requireReadable(storage, DIRECTORY);
    }

    @Test
    void fileIsCompleteOrAbsentAfterAPowerLossDuringItsSave() {
        Endpoint endpoint = receiver;
        int completeCount = 0;
        for (int attempt = 0; attempt < 50; attempt++) {
            ImmutableFile file = writeFile(endpoint, 10_000 + attempt);
            assertThat(ImmutableFile.saveFiles(endpoint.environment(), DIRECTORY, List.of(file)))
                    .isNotDone();
            world.runFor(attempt * SECOND / 10_000);
            world.getProcess("a").powerOff();
            endpoint = network.restartNode("a");
            if (endpoint.storage().exists(ImmutableFile.formatPath(DIRECTORY, file.getId()))) {
                assertThat(ImmutableFile.open(endpoint.storage(), DIRECTORY, file.getId())
                                .readBytes(0, content.length))
                        .isEqualTo(content);
                completeCount++;
            }
        }
        assertThat(completeCount).isBetween(1, 49);
    }

    @Test
    void downloadContinuesAtItsPositionAfterASplit() {
        FileDownload download = fetchFile(startHolder("b", LARGE_SIZE), "b");
        world.runUntil(() -> download.getReceivedBytes() > LARGE_SIZE / 4 * 3, 10 * SECOND);
        world.getNetwork().isolate("b");
        world.runFor(60 * SECOND);
        long earlierByteCount = world.getNetwork().getByteCount();
        assertThat(download.getResult()).isNotDone();
        world.getNetwork().heal();

        assertThat(awaitFile(download).readBytes(0, LARGE_SIZE)).isEqualTo(content);
        assertThat(world.getNetwork().getByteCount() - earlierByteCount).isLessThan(LARGE_SIZE / 3);
    }

    @Test
    void laterHolderReplacesAnUnreachableOneAndOneWithADamagedPage() {
        FileId id = startHolder("b", LARGE_SIZE);
        startHolder("c", LARGE_SIZE);
        world.getProcess("b").getDisk().corruptFile(ImmutableFile.formatPath(DIRECTORY, id), LARGE_SIZE / 2);

        assertThat(awaitFile(fetchFile(id, "d", "b", "c")).readBytes(0, LARGE_SIZE))
                .isEqualTo(content);
    }

    @Test
    void downloadFailsIfNoHolderHasAnIntactCopy() {
        FileId id = startHolder("b", 100_000);
        startHolder("c", 1);
        world.getProcess("b").getDisk().failReads(ImmutableFile.formatPath(DIRECTORY, id), 50_000);

        assertThatThrownBy(() -> awaitFile(fetchFile(id, "b", "c")))
                .hasMessageContaining("no holder has an intact copy");
    }

    @Test
    void downloadFailsOnAFullDisk() {
        world.getProcess("a").getDisk().setCapacity(1 << 20);
        FileId id = startHolder("b", LARGE_SIZE);

        assertThatThrownBy(() -> awaitFile(fetchFile(id, "b"))).hasMessageContaining("No space left on device");
    }

    private FileDownload fetchFile(FileId id, String... holders) {
        return new FileTransfer(receiver).fetchFile(id, List.of(holders));
    }

    private ImmutableFile awaitFile(FileDownload download) {
        return world.await(download.getResult(), 60 * SECOND);
    }

    private FileId startHolder(String name, int size) {
        Endpoint endpoint = network.startNode(name);
        ImmutableFile file = writeFile(endpoint, size);
        world.await(ImmutableFile.saveFiles(endpoint.environment(), DIRECTORY, List.of(file)), SECOND);
        FileTransfer transfer = new FileTransfer(endpoint);
        transfer.addSource(id -> id.equals(file.getId()) ? file : null);
        transfer.start();
        return file.getId();
    }

    private ImmutableFile writeFile(Endpoint endpoint, int size) {
        content = new byte[size];
        new Random(size).nextBytes(content);
        try (ImmutableFileWriter writer =
                new ImmutableFileWriter(endpoint.storage().getBlobStorage())) {
            writer.appendBytes(content, 0, size / 2);
            writer.appendBytes(content, size / 2, size - size / 2);
            return writer.finishFile();
        }
    }
}
