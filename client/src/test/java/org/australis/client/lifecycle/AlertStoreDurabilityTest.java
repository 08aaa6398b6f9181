package org.australis.client.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.io.Storage;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alert state file through a full disk and a power loss. */
class AlertStoreDurabilityTest {
    private static final Schema SCHEMA = Schema.of(new Field("name", DataType.VARCHAR));

    @TempDir
    Path directory;

    private long maxFileBytes = Long.MAX_VALUE;
    private byte[] syncedBytes = {};

    /** The larger limit ends within the record, after its first part. */
    @ParameterizedTest
    @ValueSource(longs = {1000, 300 << 10})
    void stateResumesBeforeTheEventThatFilledTheDisk(long diskBytes) throws IOException {
        QueryEvent largeEvent = createEvent(1, 60_000);
        try (AlertStore store = openStore()) {
            store.applyEvent(createEvent(0, 0), 0);
            maxFileBytes = diskBytes;
            assertThatThrownBy(() -> store.applyEvent(largeEvent, 0)).isInstanceOf(UncheckedIOException.class);
            maxFileBytes = Long.MAX_VALUE;

            assertThatThrownBy(() -> store.applyEvent(createEvent(2, 0), 0))
                    .hasMessageContaining("open a new subscriber");
        }

        try (AlertStore store = openStore()) {
            assertThat(store.getStableFrontier()).isEqualTo(1);
            store.applyEvent(largeEvent, 0);
            assertThat(store.listPendingChanges()).hasSizeGreaterThanOrEqualTo(60_000);
        }
    }

    @Test
    void syncedFrontierSurvivesAPowerLossAndFollowsTheEvents() throws IOException {
        long leasedFrontier = 0;
        byte[] survivingBytes;
        try (AlertStore store = openStore()) {
            for (int time = 0; time < 11; time++) {
                store.applyEvent(createEvent(time, 0), 0);
                leasedFrontier = store.advanceSyncedFrontier(time * AlertStore.SYNC_PERIOD_NANOS / 3);
            }
            survivingBytes = syncedBytes;
        }
        Files.write(getStateFile(), survivingBytes);

        try (AlertStore store = openStore()) {
            assertThat(store.getStableFrontier()).isEqualTo(leasedFrontier).isEqualTo(10);
        }
    }

    private Path getStateFile() {
        return directory.resolve("state");
    }

    private AlertStore openStore() throws IOException {
        AlertStore store = new AlertStore(
                new AlertOptions(0, Long.MAX_VALUE, 0, getStateFile()),
                (path, name) -> new ObservedFile(new BlockingFile(path, name)));
        store.bindQuery(new QueryDescription(1, "q", SCHEMA, List.of(0), 0, 1, false, 0, List.of()));
        return store;
    }

    private static QueryEvent createEvent(long time, int rowCount) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, rowCount);
        for (int row = 0; row < rowCount; row++) {
            builder.getColumn(0).appendString("object " + row);
            builder.endRow(time);
        }
        return new QueryEvent.Stable(time, time + 1, builder.build());
    }

    /** Enforces {@link #maxFileBytes}, and keeps the content at each sync in {@link #syncedBytes}. */
    private final class ObservedFile implements Storage.File {
        private final Storage.File file;

        ObservedFile(Storage.File file) {
            this.file = file;
        }

        @Override
        public long size() {
            return file.size();
        }

        @Override
        public void append(byte[] bytes, int offset, int length) {
            if (size() + length > maxFileBytes) {
                throw new UncheckedIOException(new IOException("No space left on device"));
            }
            file.append(bytes, offset, length);
        }

        @Override
        public void overwrite(long position, byte[] bytes) {
            file.overwrite(position, bytes);
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) {
            file.read(position, target, offset, length);
        }

        @Override
        public void truncate(long newSize) {
            file.truncate(newSize);
        }

        @Override
        public void sync(Runnable callback) {
            syncedBytes = new byte[Math.toIntExact(size())];
            file.read(0, syncedBytes, 0, syncedBytes.length);
            file.sync(callback);
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
