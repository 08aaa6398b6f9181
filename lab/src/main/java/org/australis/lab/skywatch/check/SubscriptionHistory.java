package org.australis.lab.skywatch.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.australis.client.subscriber.QueryDroppedException;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.protocol.admin.AdminMethods;
import org.jspecify.annotations.Nullable;

/**
 * The events of one subscription with their receipt times. Recording appends a reference and does nothing per row, so
 * it adds no latency to the subscriptions that share the event loop. It is thread-safe.
 */
public final class SubscriptionHistory implements QueryListener {
    /**
     * One event.
     *
     * @param current whether this is a stable span that leaves no tentative span and ends less than max_delay ago
     */
    public record Receipt(long time, QueryEvent event, boolean current) {}

    private final SkyWatchQuery query;
    private final int regionIndex;
    private final LongSupplier clock;
    private final BiConsumer<SubscriptionHistory, QueryEvent> observer;
    private final List<Receipt> receipts = new ArrayList<>();
    private long tentativeFrontier = Timestamps.BEGINNING;
    private long stableFrontier = Timestamps.BEGINNING;
    private long currentFrontier = Timestamps.BEGINNING;
    private @Nullable Schema schema;
    private @Nullable String failure;
    private long queryStart = Timestamps.BEGINNING;
    private boolean hasEndedByDrop;

    /** {@code clock} returns the wall-clock time in nanoseconds since the epoch. {@code observer} sees each event. */
    public SubscriptionHistory(
            SkyWatchQuery query,
            int regionIndex,
            LongSupplier clock,
            BiConsumer<SubscriptionHistory, QueryEvent> observer) {
        this.query = query;
        this.regionIndex = regionIndex;
        this.clock = clock;
        this.observer = observer;
    }

    @Override
    public synchronized void onStart(AdminMethods.QueryDescription description) {
        schema = description.schema();
        queryStart = description.start();
    }

    @Override
    public void onEvent(QueryEvent event) {
        recordEvent(event, clock.getAsLong());
        observer.accept(this, event);
    }

    /** Records an event that was received at {@code now}. */
    public synchronized void recordEvent(QueryEvent event, long now) {
        boolean current = false;
        if (event instanceof QueryEvent.Stable stable) {
            stableFrontier = stable.to();
            current = stableFrontier >= tentativeFrontier && stableFrontier >= now - query.maxDelayNanos();
            currentFrontier = current ? stableFrontier : currentFrontier;
        } else if (event instanceof QueryEvent.Tentative tentative) {
            tentativeFrontier = Math.max(tentativeFrontier, tentative.to());
        }
        receipts.add(new Receipt(now, event, current));
    }

    @Override
    public synchronized void onFailure(AustralisException error) {
        failure = String.valueOf(error.getMessage());
        hasEndedByDrop = error instanceof QueryDroppedException drop && drop.isRecordComplete();
    }

    /** Returns whether the subscription has delivered the whole record of a dropped query. */
    public synchronized boolean hasEndedByDrop() {
        return hasEndedByDrop;
    }

    public synchronized long getQueryStart() {
        return queryStart;
    }

    public SkyWatchQuery getQuery() {
        return query;
    }

    public int getRegionIndex() {
        return regionIndex;
    }

    /** Returns a name such as {@code beam_health_03@r07}. */
    public String formatName() {
        return formatName(query, regionIndex);
    }

    public static String formatName(SkyWatchQuery query, int regionIndex) {
        return query.name() + "@" + LocalClusterOptions.formatRegionName(regionIndex);
    }

    public synchronized boolean hasStarted() {
        return schema != null;
    }

    /** Returns the columns of the rows. The subscription must have started. */
    public synchronized Schema getSchema() {
        return Objects.requireNonNull(schema);
    }

    public synchronized Optional<String> findFailure() {
        return Optional.ofNullable(failure);
    }

    public synchronized long getStableFrontier() {
        return stableFrontier;
    }

    /** Returns whether the subscription has been stable and current at a frontier after {@code time}. */
    public synchronized boolean hasRecoveredFrom(long time) {
        return currentFrontier > time;
    }

    /** Returns when {@link #hasRecoveredFrom} became true, but no earlier than {@code time}; or {@code END}. */
    public synchronized long findRecoveryTime(long time) {
        return receipts.stream()
                .filter(receipt -> receipt.current() && ((QueryEvent.Stable) receipt.event()).to() > time)
                .mapToLong(receipt -> Math.max(time, receipt.time()))
                .findFirst()
                .orElse(Timestamps.END);
    }

    public synchronized List<Receipt> listReceipts() {
        return List.copyOf(receipts);
    }

    /** Returns the stable rows in the order of their receipt. */
    public Batch collectStableRows() {
        return Batch.concatenate(listReceipts().stream()
                .map(receipt -> receipt.event() instanceof QueryEvent.Stable stable ? stable.rows() : Batch.EMPTY)
                .toList());
    }
}
