package org.australis.client.lifecycle;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.AustralisException;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * An {@link AlertLifecycle} and its unacknowledged changes, optionally backed by a {@link StateFile}. Each event is
 * logged before its changes are visible, so replaying the log regenerates the changes that were not acknowledged.
 */
final class AlertStore implements AutoCloseable {
    static final long SYNC_PERIOD_NANOS = 3 * Timestamps.SECOND;
    private static final int INITIAL_RECORD_BYTES = 128;

    /** The ordinals are part of the file format. */
    private enum RecordType {
        SNAPSHOT,
        STABLE,
        TENTATIVE,
        ACKNOWLEDGEMENT,
        TENTATIVE_VERSIONS,
        /** Replaces the snapshot until the query is known. */
        START,
        ACTION_BEGIN,
        ACTION_END,
        DROP,
        /** A snapshot that begins with the number of acknowledged changes. */
        COUNTED_SNAPSHOT
    }

    private final ArrayDeque<AlertChange> pendingChanges = new ArrayDeque<>();
    private final AlertOptions options;
    private final @Nullable StateFile file;
    private @Nullable QueryDescription query;
    private @Nullable AlertLifecycle lifecycle;
    private long from;
    private long syncedFrontier;
    private @Nullable Long lastPeriodicSyncNanos;
    private long acknowledgedCount;
    private @Nullable AlertChange unfinishedAction;

    AlertStore(AlertOptions options) throws IOException {
        this(options, BlockingFile::new);
    }

    AlertStore(AlertOptions options, StateFile.FileOpener opener) throws IOException {
        this.options = options;
        from = options.from();
        file = options.stateFile() == null ? null : new StateFile(options.stateFile(), opener);
        if (file != null) {
            try {
                file.recoverRecords(this::replayRecord);
                if (query == null) {
                    WireWriter writer = createRecord(RecordType.START);
                    writer.writeLong(from);
                    file.writeSnapshot(writer);
                }
                syncState();
            } catch (IOException | RuntimeException exception) {
                file.close();
                throw exception;
            }
        }
    }

    @Nullable
    QueryDescription findQuery() {
        return query;
    }

    long getStableFrontier() {
        return lifecycle == null ? from : lifecycle.getStableFrontier();
    }

    /** Returns the stable frontier that would survive a power loss. It syncs a later one at most once per period. */
    long advanceSyncedFrontier(long nowNanos) {
        if (getStableFrontier() > syncedFrontier
                && (lastPeriodicSyncNanos == null || nowNanos - lastPeriodicSyncNanos >= SYNC_PERIOD_NANOS)) {
            lastPeriodicSyncNanos = nowNanos;
            syncState();
        }
        return syncedFrontier;
    }

    /** Must precede {@link #applyEvent}. Throws CONFLICT if the stored state belongs to another query. */
    void bindQuery(QueryDescription description) {
        if (query == null) {
            query = description;
            lifecycle = new AlertLifecycle(description, from);
            writeSnapshot();
        } else if (!areVersionsOfOneQuery(query, description)) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "the state file " + options.stateFile() + " belongs to another query ('" + query.name() + "', id "
                            + query.id() + "); use a new file for '" + description.name() + "', id "
                            + description.id());
        } else if (query.schema().size() != description.schema().size() && pendingChanges.isEmpty()) {
            query = description;
            lifecycle = getLifecycle().conformTo(description.schema());
            writeSnapshot();
        }
    }

    /** Sets the id retention for the next events. All earlier changes must be acknowledged. */
    void setIdRetention(long nanos) {
        if (getLifecycle().updateIdRetention(nanos)) {
            writeSnapshot();
        }
    }

    /** Applies and logs an event. All earlier changes must be acknowledged, since a snapshot does not hold them. */
    void applyEvent(QueryEvent event, long withdrawalDelayNanos) {
        if (file != null && file.isCompactionDue()) {
            writeSnapshot();
        }
        List<AlertChange> changes = getLifecycle().applyEvent(event, withdrawalDelayNanos);
        if (file != null && event instanceof QueryEvent.Stable stable) {
            WireWriter writer = encodeSpan(RecordType.STABLE, stable.from(), stable.to());
            DividedBatchCodec.writeBatch(writer, stable.rows());
            writer.writeLong(withdrawalDelayNanos);
            file.appendRecord(writer);
        } else if (file != null && event instanceof QueryEvent.Tentative tentative) {
            file.appendRecord(encodeTentative(tentative, !changes.isEmpty()));
        }
        pendingChanges.addAll(changes);
    }

    /** Like {@link #applyEvent}, for the end of a dropped query's record. Returns whether any alert was open. */
    boolean withdrawOpenAlerts() {
        List<AlertChange> changes = getLifecycle().withdrawOpenAlerts();
        if (file != null) {
            file.appendRecord(createRecord(RecordType.DROP));
        }
        return pendingChanges.addAll(changes);
    }

    List<AlertChange> listPendingChanges() {
        return List.copyOf(pendingChanges);
    }

    long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    void acknowledgeChanges(int count) {
        Objects.checkFromToIndex(0, count, pendingChanges.size());
        if (file != null && count > 0) {
            WireWriter writer = createRecord(RecordType.ACKNOWLEDGEMENT);
            writer.writeInt(count);
            file.appendRecord(writer);
        }
        removePendingChanges(count);
    }

    /** Acknowledges the first pending change durably, and notes that its action may have begun. */
    void beginAction() {
        unfinishedAction = pendingChanges.getFirst();
        removePendingChanges(1);
        if (file != null) {
            file.appendRecord(createRecord(RecordType.ACTION_BEGIN));
        }
        syncState();
    }

    void endAction() {
        unfinishedAction = null;
        if (file != null) {
            file.appendRecord(createRecord(RecordType.ACTION_END));
        }
    }

    @Nullable
    AlertChange findUnfinishedAction() {
        return unfinishedAction;
    }

    /** Deletes a state file that has only a start, so that the next run can give another. */
    void discardStart() {
        if (file != null && query == null) {
            file.deleteFile();
        }
    }

    void syncState() {
        if (file != null && query != null) {
            file.syncRecords();
        }
        syncedFrontier = getStableFrontier();
    }

    @Override
    public void close() throws IOException {
        try (file) {
            if (file != null && !file.hasFailed()) {
                syncState();
            }
        }
    }

    private void writeSnapshot() {
        if (file != null) {
            WireWriter writer = createRecord(RecordType.COUNTED_SNAPSHOT);
            writer.writeVarLong(acknowledgedCount);
            writer.writeBytes(Json.encode(Objects.requireNonNull(query)));
            getLifecycle().writeState(writer);
            file.writeSnapshot(writer);
        }
    }

    private void replayRecord(WireReader reader) {
        switch (reader.readEnum(RecordType.values())) {
            case SNAPSHOT -> readSnapshot(reader);
            case COUNTED_SNAPSHOT -> {
                acknowledgedCount = reader.readVarLong();
                readSnapshot(reader);
            }
            case STABLE -> {
                QueryEvent event = new QueryEvent.Stable(
                        reader.readLong(), reader.readLong(), DividedBatchCodec.readBatch(reader));
                pendingChanges.addAll(getLifecycle().applyEvent(event, reader.readLong()));
            }
            case TENTATIVE -> replayTentative(reader.readLong(), reader.readLong(), List.of(readVersion(reader)));
            case TENTATIVE_VERSIONS ->
                replayTentative(reader.readLong(), reader.readLong(), reader.readList(AlertStore::readVersion));
            case START -> from = reader.readLong();
            case ACTION_BEGIN -> {
                unfinishedAction = pendingChanges.peekFirst();
                removePendingChanges(1);
            }
            case ACTION_END -> unfinishedAction = null;
            case DROP -> pendingChanges.addAll(getLifecycle().withdrawOpenAlerts());
            case ACKNOWLEDGEMENT -> removePendingChanges(reader.readInt());
        }
    }

    private void readSnapshot(WireReader reader) {
        query = Json.decode(reader.readBytes(), QueryDescription.class);
        lifecycle = AlertLifecycle.readState(reader);
    }

    private void replayTentative(long from, long to, List<QueryEvent.Version> versions) {
        if (versions.isEmpty()) {
            throw AustralisException.corrupt("a stored tentative event has no version");
        }
        pendingChanges.addAll(getLifecycle().applyEvent(QueryEvent.Tentative.ofVersions(from, to, versions), 0));
    }

    private void removePendingChanges(int count) {
        acknowledgedCount += count;
        for (int index = 0; index < count; index++) {
            pendingChanges.removeFirst();
        }
    }

    private AlertLifecycle getLifecycle() {
        return Objects.requireNonNull(lifecycle, "bindQuery has not been called");
    }

    /** Ids increase, and a name has one query at a time, so only the id ranges of one query's versions overlap. */
    private static boolean areVersionsOfOneQuery(QueryDescription stored, QueryDescription current) {
        int columnCount = Math.min(stored.schema().size(), current.schema().size());
        return Math.max(stored.firstId(), current.firstId()) <= Math.min(stored.id(), current.id())
                && getSignature(stored, columnCount).equals(getSignature(current, columnCount));
    }

    /** Omits nullability, which a replacement can remove, and the columns from {@code columnCount} on, which it can append. */
    private static List<Object> getSignature(QueryDescription description, int columnCount) {
        List<String> columns = description.schema().fields().stream()
                .limit(columnCount)
                .map(field -> field.name() + " " + field.type())
                .toList();
        return List.of(description.name(), columns, description.keyColumns(), description.keyTolerances());
    }

    /** The missing input is needed only to regenerate changes. */
    private static WireWriter encodeTentative(QueryEvent.Tentative event, boolean hasChanges) {
        boolean hasOneVersion = event.versions().size() == 1;
        WireWriter writer = encodeSpan(
                hasOneVersion ? RecordType.TENTATIVE : RecordType.TENTATIVE_VERSIONS, event.from(), event.to());
        BiConsumer<WireWriter, QueryEvent.Version> versionWriter = (target, version) -> {
            DividedBatchCodec.writeBatch(target, version.rows());
            target.writeBytes(Json.encode(hasChanges ? version.missing() : List.of()));
        };
        if (hasOneVersion) {
            versionWriter.accept(writer, event.versions().getFirst());
        } else {
            writer.writeList(event.versions(), versionWriter);
        }
        return writer;
    }

    private static QueryEvent.Version readVersion(WireReader reader) {
        return new QueryEvent.Version(
                DividedBatchCodec.readBatch(reader), List.of(Json.decode(reader.readBytes(), MissingInput[].class)));
    }

    private static WireWriter encodeSpan(RecordType type, long from, long to) {
        WireWriter writer = createRecord(type);
        writer.writeLong(from);
        writer.writeLong(to);
        return writer;
    }

    private static WireWriter createRecord(RecordType type) {
        WireWriter writer = WireWriter.createChunked(INITIAL_RECORD_BYTES);
        writer.writeEnum(type);
        return writer;
    }
}
