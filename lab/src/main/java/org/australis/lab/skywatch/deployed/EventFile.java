package org.australis.lab.skywatch.deployed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.BatchCodec;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;

/** The events of one subscription with their receipt times. Of a tentative event's versions it keeps only their union. */
final class EventFile {
    private enum EventType {
        STABLE,
        TENTATIVE,
        UNDO,
        STATUS
    }

    /** The latest list of missing input. A list that repeats it is stored as no bytes, and shares its memory when read. */
    private List<MissingInput> previousMissing = List.of();

    private EventFile() {}

    static void writeHistory(Path file, SubscriptionHistory history) throws IOException {
        EventFile encoder = new EventFile();
        WireWriter writer = new WireWriter();
        for (SubscriptionHistory.Receipt receipt : history.listReceipts()) {
            writer.writeLong(receipt.time());
            encoder.writeEvent(writer, receipt.event());
        }
        Files.write(file, writer.toByteArray());
    }

    static SubscriptionHistory readHistory(Path file, SkyWatchQuery query, int regionIndex) throws IOException {
        EventFile decoder = new EventFile();
        SubscriptionHistory history = new SubscriptionHistory(query, regionIndex, () -> Timestamps.END, (_, _) -> {});
        WireReader reader = new WireReader(Files.readAllBytes(file));
        while (reader.remaining() > 0) {
            long receiptTime = reader.readLong();
            history.recordEvent(decoder.readEvent(reader), receiptTime);
        }
        return history;
    }

    private void writeEvent(WireWriter writer, QueryEvent event) {
        switch (event) {
            case QueryEvent.Stable stable -> {
                writeSpan(writer, EventType.STABLE, stable.from(), stable.to());
                BatchCodec.write(writer, stable.rows());
            }
            case QueryEvent.Tentative tentative -> {
                writeSpan(writer, EventType.TENTATIVE, tentative.from(), tentative.to());
                BatchCodec.write(writer, tentative.rows());
                writeMissing(writer, tentative.missing());
            }
            case QueryEvent.Undo undo -> writeSpan(writer, EventType.UNDO, undo.from(), undo.to());
            case QueryEvent.Status status -> {
                writer.writeEnum(EventType.STATUS);
                writer.writeEnum(status.state());
                writeMissing(writer, status.missing());
                writer.writeBoolean(status.fallback());
            }
        }
    }

    private QueryEvent readEvent(WireReader reader) {
        return switch (reader.readEnum(EventType.values())) {
            case STABLE -> new QueryEvent.Stable(reader.readLong(), reader.readLong(), BatchCodec.read(reader));
            case TENTATIVE ->
                new QueryEvent.Tentative(
                        reader.readLong(), reader.readLong(), BatchCodec.read(reader), readMissing(reader));
            case UNDO -> new QueryEvent.Undo(reader.readLong(), reader.readLong());
            case STATUS ->
                new QueryEvent.Status(reader.readEnum(FeedState.values()), readMissing(reader), reader.readBoolean());
        };
    }

    private static void writeSpan(WireWriter writer, EventType type, long from, long to) {
        writer.writeEnum(type);
        writer.writeLong(from);
        writer.writeLong(to);
    }

    private void writeMissing(WireWriter writer, List<MissingInput> missing) {
        writer.writeBytes(missing.equals(previousMissing) ? new byte[0] : Json.encode(missing));
        previousMissing = missing;
    }

    private List<MissingInput> readMissing(WireReader reader) {
        byte[] bytes = reader.readBytes();
        if (bytes.length > 0) {
            previousMissing = List.of(Json.decode(bytes, MissingInput[].class));
        }
        return previousMissing;
    }
}
