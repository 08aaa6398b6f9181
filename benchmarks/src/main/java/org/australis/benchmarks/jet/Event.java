package org.australis.benchmarks.jet;

import org.australis.benchmarks.workload.DetectionInput;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;

/** The items of Jet's streams. They have only the fields that some query reads. */
sealed interface Event {
    long timeMillis();

    record Detection(long timeMillis, int stream, int site, int cell, double snr) implements Event {}

    record Person(long timeMillis, long id, String name) implements Event {}

    record Auction(long timeMillis, long seller) implements Event {}

    record Bid(long timeMillis, long auction, long bidder, long priceCents, String extra) implements Event {}

    static Event readRow(String table, Batch batch, int row) {
        long timeMillis = batch.times()[row] / Timestamps.MILLISECOND;
        return switch (table) {
            case "person" ->
                new Person(timeMillis, batch.getLongs(1)[row], ((Column.Bytes) batch.getColumn(2)).getString(row));
            case "auction" -> new Auction(timeMillis, batch.getLongs(2)[row]);
            case "bid" ->
                new Bid(
                        timeMillis,
                        batch.getLongs(1)[row],
                        batch.getLongs(2)[row],
                        batch.getLongs(3)[row],
                        ((Column.Bytes) batch.getColumn(4)).getString(row));
            default ->
                new Detection(
                        timeMillis,
                        batch.getInts(DetectionInput.STREAM)[row],
                        batch.getInts(DetectionInput.SITE)[row],
                        batch.getInts(DetectionInput.CELL)[row],
                        batch.getDoubles(DetectionInput.SNR)[row]);
        };
    }
}
