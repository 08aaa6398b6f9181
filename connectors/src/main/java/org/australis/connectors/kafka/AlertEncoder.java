package org.australis.connectors.kafka;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.lifecycle.AlertChange;
import org.australis.client.lifecycle.AlertLifecycle;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.schema.AlertTiming;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.jspecify.annotations.Nullable;

/** One record per change of an alert, with the {@code alert_type} and {@code alert_datetime} of GCN's core Alert schema. */
final class AlertEncoder implements EventEncoder {
    /** Bounds the keys of the state topic. */
    private static final int MAX_UPDATE_COUNT = 10_000;

    private final long from;
    private AlertTiming timing = AlertTiming.UNBOUNDED;
    private @Nullable AlertLifecycle lifecycle;
    private WireWriter unsavedEvents = new WireWriter();
    private int entryCount;

    /** Updates may take as many bytes as their snapshot, so the amortized cost of an event is constant. */
    private long remainingUpdateBytes;

    /** {@code from} applies if there is no {@code state}. Until the first event, the state is only that time. */
    AlertEncoder(long from, List<byte[]> state) {
        this.from = !state.isEmpty() && state.getFirst().length == Long.BYTES
                ? ByteBuffer.wrap(state.getFirst()).getLong()
                : from;
        if (!state.isEmpty() && state.getFirst().length > Long.BYTES) {
            AlertLifecycle restored = AlertLifecycle.readState(new WireReader(state.getFirst()));
            state.stream().skip(1).forEach(update -> replayEvents(restored, new WireReader(update)));
            lifecycle = restored;
        }
    }

    @Override
    public long getResumeTime() {
        return lifecycle == null ? from : lifecycle.getStableFrontier();
    }

    @Override
    public void setAlertTiming(AlertTiming newTiming) {
        timing = newTiming;
    }

    @Override
    public List<Message> encodeEvent(QueryDescription query, QueryEvent event) {
        AlertLifecycle previous = lifecycle != null ? lifecycle : new AlertLifecycle(query, from);
        AlertLifecycle current = previous.conformTo(query.schema());
        lifecycle = current;
        if (current.updateIdRetention(timing.idRetentionNanos()) || !current.equals(previous)) {
            // Only a snapshot holds the retention and appended columns.
            remainingUpdateBytes = 0;
        }
        switch (event) {
            case QueryEvent.Stable stable -> logEvent(true, stable.from(), stable.to(), stable.rows());
            case QueryEvent.Tentative tentative ->
                logEvent(false, tentative.from(), tentative.to(), flattenVersions(tentative));
            case QueryEvent.Undo _, QueryEvent.Status _ -> {}
        }
        List<Message> messages = new ArrayList<>();
        for (Iterator<AlertChange> changes =
                        current.applyEvent(event, timing.withdrawalDelayNanos()).iterator();
                changes.hasNext(); ) {
            AlertChange change = changes.next();
            // An alert that was never tentative is new and confirmed at once, which is one notice.
            boolean isConfirmedAtOnce = change.type() == AlertChange.Type.NEW && change.stable();
            messages.add(encodeChange(query, isConfirmedAtOnce ? changes.next() : change, convertType(change.type())));
        }
        return messages;
    }

    @Override
    public List<Message> encodeDrop(QueryDescription query) {
        if (lifecycle == null) {
            return List.of();
        }
        // An update holds only events, so the next entry must be a snapshot.
        remainingUpdateBytes = 0;
        lifecycle = lifecycle.conformTo(query.schema());
        return lifecycle.withdrawOpenAlerts().stream()
                .map(change -> encodeChange(query, change, convertType(change.type())))
                .toList();
    }

    @Override
    public StateEntry saveState() {
        if (lifecycle == null) {
            return new StateEntry(
                    0, ByteBuffer.allocate(Long.BYTES).putLong(from).array());
        }
        byte[] update = unsavedEvents.toByteArray();
        unsavedEvents = new WireWriter();
        remainingUpdateBytes -= update.length;
        if (remainingUpdateBytes > 0 && entryCount <= MAX_UPDATE_COUNT) {
            return new StateEntry(entryCount++, update);
        }
        WireWriter snapshot = new WireWriter();
        lifecycle.writeState(snapshot);
        remainingUpdateBytes = snapshot.size();
        entryCount = 1;
        return new StateEntry(0, snapshot.toByteArray());
    }

    /** GCN's fourth value, subsequent, is a further detection of one source, which a lifecycle cannot tell. */
    private static String convertType(AlertChange.Type type) {
        return switch (type) {
            case NEW -> "initial";
            case UPDATED, CONFIRMED -> "update";
            case WITHDRAWN -> "retraction";
        };
    }

    private static Message encodeChange(QueryDescription query, AlertChange change, String alertType) {
        Map<String, String> gcnFields = Map.of(
                "alert_type",
                alertType,
                "alert_datetime",
                Instant.now().truncatedTo(ChronoUnit.MICROS).toString());
        return new Message(
                change.row().formatId(),
                EventJsonWriter.formatChange(query, change, gcnFields).getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the rows of one version that gives the same state: of an alert's rows with equal time, a lifecycle keeps the last. */
    private static Batch flattenVersions(QueryEvent.Tentative event) {
        List<Batch> batches = new ArrayList<>(List.of(event.rows()));
        if (event.versions().size() > 1) {
            event.versions().reversed().forEach(version -> batches.add(version.rows()));
        }
        return Batch.concatenate(batches);
    }

    private void logEvent(boolean isStable, long start, long end, Batch rows) {
        unsavedEvents.writeBoolean(isStable);
        unsavedEvents.writeLong(start);
        unsavedEvents.writeLong(end);
        DividedBatchCodec.writeBatch(unsavedEvents, rows);
        unsavedEvents.writeLong(timing.withdrawalDelayNanos());
    }

    private static void replayEvents(AlertLifecycle target, WireReader reader) {
        while (reader.remaining() > 0) {
            QueryEvent event = reader.readBoolean()
                    ? new QueryEvent.Stable(reader.readLong(), reader.readLong(), DividedBatchCodec.readBatch(reader))
                    : new QueryEvent.Tentative(
                            reader.readLong(), reader.readLong(), DividedBatchCodec.readBatch(reader), List.of());
            target.applyEvent(event, reader.readLong());
        }
    }
}
