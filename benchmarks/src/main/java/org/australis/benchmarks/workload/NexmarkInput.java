package org.australis.benchmarks.workload;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.BatchCodec;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.sql.catalog.SqlCatalog;

/**
 * Records NEXMark events. Of every 50, one is a person, 3 are auctions and 46 are bids, of about 200, 500 and 100 bytes.
 * Half of the bids go to a hot auction, and three quarters of the bids and auctions come from a hot person.
 */
final class NexmarkInput {
    static final int RATE = 100_000;
    private static final int AUCTIONS_PER_PERSON = 3;
    private static final int BIDS_PER_PERSON = 46;
    private static final int HOT_ID_INTERVAL = 100;
    private static final int ACTIVE_PERSON_COUNT = 1000;
    private static final int OPEN_AUCTION_COUNT = 100;

    private final SplittableRandom random;
    private final SqlCatalog catalog;
    private final int personsPerTick;
    private long lastPersonId = ACTIVE_PERSON_COUNT;
    private long lastAuctionId = OPEN_AUCTION_COUNT;

    private NexmarkInput(SqlCatalog catalog, long seed, int rate) {
        this.catalog = catalog;
        random = new SplittableRandom(seed);
        personsPerTick =
                Math.ceilDiv(rate, SkyWatchTraffic.TICKS_PER_SECOND * (1 + AUCTIONS_PER_PERSON + BIDS_PER_PERSON));
    }

    static RecordedInput recordInput(SqlCatalog catalog, long seed, int rate) {
        NexmarkInput generator = new NexmarkInput(catalog, seed, rate);
        return new RecordedInput(IntStream.range(0, RecordedInput.TICK_COUNT)
                .mapToObj(generator::recordTick)
                .toList());
    }

    private List<RecordedInput.EncodedBatch> recordTick(int tick) {
        BatchBuilder persons = createBuilder("person");
        BatchBuilder auctions = createBuilder("auction");
        BatchBuilder bids = createBuilder("bid");
        for (int index = 0; index < personsPerTick; index++) {
            long offset = SkyWatchTraffic.TICK_DURATION * index / personsPerTick;
            long time = RecordedInput.getTickStart(tick) + offset - offset % Timestamps.MILLISECOND;
            appendRow(persons, new long[] {time, ++lastPersonId}, 12, 16, 19, 10, 2, 125);
            for (int count = 0; count < AUCTIONS_PER_PERSON; count++) {
                long seller = drawId(lastPersonId, ACTIVE_PERSON_COUNT, 0.75);
                long price = drawPrice();
                long expiry = time + random.nextInt(1, 100) * Timestamps.MILLISECOND;
                long[] numbers = {
                    time, ++lastAuctionId, seller, random.nextInt(10, 15), price, price + drawPrice(), expiry
                };
                appendRow(auctions, numbers, 12, 50, 382);
            }
            for (int count = 0; count < BIDS_PER_PERSON; count++) {
                long auction = drawId(lastAuctionId, OPEN_AUCTION_COUNT, 0.5);
                appendRow(
                        bids,
                        new long[] {time, auction, drawId(lastPersonId, ACTIVE_PERSON_COUNT, 0.75), drawPrice()},
                        68);
            }
        }
        long duration = RecordedInput.CYCLE_DURATION;
        long personCount = (long) personsPerTick * RecordedInput.TICK_COUNT;
        long auctionCount = personCount * AUCTIONS_PER_PERSON;
        return List.of(
                encodeBatch("person", persons, duration, personCount),
                encodeBatch("auction", auctions, duration, auctionCount, personCount, 0, 0, 0, duration),
                encodeBatch("bid", bids, duration, auctionCount, personCount));
    }

    private BatchBuilder createBuilder(String table) {
        return new BatchBuilder(Objects.requireNonNull(catalog.findTable(table)).schema(), personsPerTick);
    }

    private long drawId(long lastId, int activeCount, double hotShare) {
        return lastId - (random.nextDouble() < hotShare ? lastId % HOT_ID_INTERVAL : random.nextInt(activeCount));
    }

    /** Draws cents from 1 dollar to 1 million, uniformly in the logarithm. */
    private long drawPrice() {
        return Math.round(100 * StrictMath.pow(10, 6 * random.nextDouble()));
    }

    private void appendRow(BatchBuilder builder, long[] numbers, int... meanTextLengths) {
        int column = 0;
        for (long number : numbers) {
            builder.getColumn(column++).appendLong(number);
        }
        for (int meanLength : meanTextLengths) {
            byte[] text = new byte[meanLength + random.nextInt(-meanLength / 5, meanLength / 5 + 1)];
            for (int index = 0; index < text.length; index++) {
                text[index] = (byte) random.nextInt('a', 'z' + 1);
            }
            builder.getColumn(column++).appendBytes(text, 0, text.length);
        }
        builder.endRow(numbers[0]);
    }

    private static RecordedInput.EncodedBatch encodeBatch(String table, BatchBuilder rows, long... cycleIncrements) {
        return new RecordedInput.EncodedBatch(table, BatchCodec.encode(rows.buildWithTimeColumn(0)), cycleIncrements);
    }
}
