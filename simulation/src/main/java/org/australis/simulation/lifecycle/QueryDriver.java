package org.australis.simulation.lifecycle;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.membership.QueryShape;
import org.australis.sql.QueryPlanner;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** The operator and the subscribers of one query. */
final class QueryDriver {
    private static final int MAX_REPLACEMENT_COUNT = 6;
    private static final long RETENTION_NANOS = 20 * Timestamps.SECOND;
    private static final String ONE_STAGE_OPTIONS = "placement = 'fused', parallelism = 1";
    private static final String PLAN_PROBLEM = "its plan is outdated";
    private static final long RESUBSCRIBE_DELAY_NANOS = 4 * Timestamps.SECOND;

    private final RunContext context;
    private final String name;
    private final DeliveredRecord record;
    private final List<Endpoint> endpoints;
    private final List<StreamDriver> streams;
    private final @Nullable SchemaWorkload schema;
    private final NavigableMap<Integer, QueryVersion> versionsByNumber = new TreeMap<>();
    private final List<RecordSubscriber> subscribers = new ArrayList<>();
    private long start = Timestamps.END;
    private long dropRequestTime = Timestamps.END;
    /** Up to this time, the input of all versions was acknowledged when DROP was first sent. */
    private long inputFrontierAtDrop = Timestamps.END;

    private int replacementCount;
    private String lastFailure = "";
    private boolean isCreated;
    private boolean mayFail;
    private boolean mayExpire;
    private boolean isPurged;
    private boolean reusesName;
    private boolean isReplacingView;
    private Runnable purgeListener = () -> {};

    /** Each of the {@code endpoints} runs one subscriber from the beginning. */
    QueryDriver(
            RunContext context,
            String name,
            List<Endpoint> endpoints,
            List<StreamDriver> streams,
            @Nullable SchemaWorkload schema) {
        this.schema = schema;
        this.streams = streams;
        this.context = context;
        this.name = name;
        this.endpoints = endpoints;
        record = new DeliveredRecord(name);
    }

    boolean isCreated() {
        return isCreated;
    }

    /** Returns whether a version can exceed the quota of a small heap. */
    boolean canFail() {
        return mayFail;
    }

    boolean isDropped() {
        return dropRequestTime != Timestamps.END;
    }

    boolean haveSubscriptionsEnded() {
        return isDropped() && subscribers.stream().allMatch(RecordSubscriber::hasEnded);
    }

    long getStart() {
        return start;
    }

    void createQuery(QueryShape shape, String startOption) {
        QueryVersion version = new QueryVersion(0, shape, context.world().getTime());
        String options = drawOptions(version);
        String sql = "CREATE QUERY " + name + " WITH (start = '" + startOption + "', " + options + ") AS "
                + formatSelect(version, options);
        context.statements().runStatement(() -> sql, message -> {
            versionsByNumber.put(0, version.withReply(context.world().getTime(), Timestamps.BEGINNING));
            if (message.isEmpty()) {
                fetchStart();
            } else {
                startSubscribers(RunContext.parseFinalTimestamp(message));
            }
        });
    }

    /** Sends one statement, with the previous shape if {@code shape} is null. Only UNAVAILABLE leaves its outcome open. */
    void replaceQuery(@Nullable QueryShape shape) {
        // After PURGE, the statement would create another query.
        if (isCreated && !isPurged && replacementCount < MAX_REPLACEMENT_COUNT) {
            sendReplacement(shape, context.random().nextInt(12) == 0 ? ", boundary = 'beginning'" : "", _ -> {});
        }
    }

    private void sendReplacement(
            @Nullable QueryShape shape, String extraOptions, Consumer<AustralisException> refusalListener) {

        int number = ++replacementCount;
        QueryVersion version = new QueryVersion(
                number,
                shape == null ? versionsByNumber.lastEntry().getValue().shape() : shape,
                context.world().getTime());
        boolean expires = context.random().nextInt(8) == 0;
        mayExpire |= expires;
        versionsByNumber.put(number, version);
        String options = drawOptions(version)
                + extraOptions
                + (expires ? ", retention = '" + Durations.formatDuration(RETENTION_NANOS) + "'" : "");
        String replacement = "CREATE OR REPLACE QUERY " + name + " WITH (" + options + ") AS ";
        // Two concurrent scripts could give the query the view of the other.
        boolean replacesView = schema != null
                && !isReplacingView
                && !version.canFail()
                && extraOptions.isEmpty()
                && context.random().nextBoolean();
        isReplacingView |= replacesView;
        context.statements()
                .sendScript(
                        replacesView
                                ? "CREATE OR REPLACE VIEW " + name + "_view AS " + formatSelect(version, options) + "; "
                                        + replacement + "SELECT * FROM " + name + "_view"
                                : replacement + formatSelect(version, options),
                        messages -> {
                            isReplacingView &= !replacesView;
                            String message = messages.getFirst().contains("replaced query")
                                    ? messages.getFirst()
                                    : messages.getLast();
                            versionsByNumber.put(
                                    number,
                                    version.withReply(
                                            context.world().getTime(), RunContext.parseFinalTimestamp(message)));
                        },
                        error -> {
                            if (error.code() == AustralisException.Code.CONFLICT) {
                                isReplacingView &= !replacesView;
                                if (!String.valueOf(error.getMessage()).endsWith("took effect")) {
                                    versionsByNumber.remove(number);
                                }
                                refusalListener.accept(error);
                            } else if (error.code() != AustralisException.Code.UNAVAILABLE) {
                                context.world().fail(error);
                            }
                        });
    }

    void resumeQuery() {
        if (isCreated && !isPurged) {
            context.statements().sendStatement("ALTER QUERY " + name + " RESUME", _ -> {}, error -> {
                if (String.valueOf(error.getMessage()).contains(PLAN_PROBLEM) && !isDropped()) {
                    replaceOutdatedPlan();
                }
                context.world().schedule(context.drawDurationNanos(), this::resumeQuery);
            });
        }
    }

    /** Drops the query instead if the input of its open windows has expired. */
    private void replaceOutdatedPlan() {
        if (replacementCount == MAX_REPLACEMENT_COUNT) {
            // The time of RecordOracle is exponential in the number of versions.
            dropQuery();
            return;
        }
        sendReplacement(null, "", error -> {
            if (String.valueOf(error.getMessage()).contains("accept the gap") && !isDropped()) {
                dropQuery();
            }
        });
    }

    /** Stores the result of an upgrade that cannot replace the plan. The query then fails, and {@link #resumeQuery} replaces it. */
    void markPlanOutdated() {
        CatalogSnapshot snapshot = context.cluster().getCatalog();
        QueryEntry query = snapshot.find(QueryEntry.KIND, name);
        String node = context.drawElement(context.cluster().getConfig().nodes()).name();
        if (query != null
                && isCreated
                && !isDropped()
                && context.world().getProcess(node).isRunning()) {
            context.logEvent("outdated plan of " + name);
            Transaction transaction = Transaction.create();
            transaction.requireUnchanged(snapshot, QueryEntry.KIND, name);
            transaction.put(
                    PlanCheckEntry.KIND,
                    PlanCheckEntry.formatName(query),
                    new PlanCheckEntry(QueryPlanner.VERSION, PLAN_PROBLEM, false, false, false));
            Futures.addCallbacks(context.cluster().getNode(node).getCatalog().submit(transaction), _ -> {}, _ -> {});
        }
    }

    /** {@code listener} gets a driver for the same name, once a purge of this query has succeeded. */
    void setSuccessorListener(Consumer<QueryDriver> listener) {
        purgeListener = () -> {
            subscribers.forEach(subscriber -> subscriber.getSubscription().close());
            subscribers.clear();
            QueryDriver successor = new QueryDriver(context, name, endpoints, streams, schema);
            successor.reusesName = true;
            listener.accept(successor);
        };
    }

    void dropQuery() {
        if (!isCreated || isPurged) {
            return;
        }

        inputFrontierAtDrop = streams.stream()
                .filter(stream -> versionsByNumber.values().stream()
                        .anyMatch(version -> version.shape().matches(stream)))
                .mapToLong(StreamDriver::findAcknowledgedFrontier)
                .reduce(inputFrontierAtDrop, Math::min);
        if (isDropped()) {
            // The repetition of an earlier DROP could affect a successor.
            purgeListener = () -> {};
        }
        dropRequestTime = Math.min(dropRequestTime, context.world().getTime());
        isPurged = context.random().nextInt(3) == 0
                && versionsByNumber.values().stream().allMatch(QueryVersion::isConfirmed);
        repeatAfterConflict("DROP QUERY IF EXISTS " + name + (isPurged ? " PURGE" : ""));
    }

    /** Starts a subscriber at the beginning, or at the frontier of another. */
    void addSubscriber() {
        if (isCreated && !isPurged) {
            subscribe(
                    context.drawElement(endpoints),
                    subscribers.isEmpty() || context.random().nextBoolean()
                            ? Timestamps.BEGINNING
                            : context.drawElement(subscribers).getFrontier());
        }
    }

    void pauseSubscriber() {
        if (!subscribers.isEmpty()) {
            QuerySubscription subscription = context.drawElement(subscribers).getSubscription();
            subscription.pause();
            context.world().schedule(context.drawDurationNanos(), subscription::resume);
        }
    }

    /** Waits until each subscriber is stable up to {@code time}, or has read the whole record of the dropped query. */
    void waitForSubscribers(long time) {
        context.waitUntil(
                () -> subscribers.stream().allMatch(subscriber -> subscriber.getFrontier() >= time),
                () -> subscribers + " did not reach " + Timestamps.format(time));
    }

    /** Reads the finished record again, and checks all that was delivered. */
    void checkRecord() {
        if (!isPurged) {
            long deliveredEnd = record.getEnd();
            context.waitUntil(
                    () -> !hasGapWithRetainedInput(readRecord()), () -> "a gap of " + name + " was not filled");
            RecordSubscriber reader = readRecord();
            long latestStart = mayExpire ? Math.max(start, computeExpiryTime()) : start;
            if (!isExpired(reader)
                    && !hasUnavoidableGap(reader)
                    && !(reader.getFailure().contains("failed at the end") && mayHaveGap(reader.getFrontier()))
                    && deliveredEnd > latestStart
                    && (reader.getStart() > latestStart || reader.getFrontier() < deliveredEnd)) {
                throw record.createViolation("had delivered " + new Span(start, deliveredEnd) + ", but now begins at "
                        + Timestamps.format(reader.getStart()) + " and ends with the " + reader);
            }
        }
        new RecordOracle(List.copyOf(versionsByNumber.values()), streams, start, dropRequestTime).checkRecord(record);
        if (schema != null) {
            schema.getReference().checkRecord(record, versionsByNumber, streams, dropRequestTime);
        }
    }

    /** A join after a stateful operator allows a reload only in a plan of one stage. */
    private String formatSelect(QueryVersion version, String options) {
        if (schema == null) {
            return version.formatSelect("");
        }
        boolean allowsReload =
                version.shape().kind() == QueryShape.Kind.FILTER || options.startsWith(ONE_STAGE_OPTIONS);
        return schema.formatCheckedTables() + version.formatSelect(allowsReload ? "generation" : "-1");
    }

    private RecordSubscriber readRecord() {
        subscribers.clear();
        RecordSubscriber reader = subscribe(endpoints.getFirst(), Timestamps.BEGINNING);
        context.waitUntil(reader::hasEnded, () -> "the last " + reader + " did not end");
        return reader;
    }

    /** A drop ends the subscriptions at a gap whose input has not arrived. Once all input has, only its expiry or a failure leaves one. */
    private boolean hasGapWithRetainedInput(RecordSubscriber reader) {
        CatalogSnapshot catalog = context.cluster().getCatalog();
        return !mayFail
                && reader.getFailure().contains("stopped before")
                && reader.findGapEnd() <= context.eventTimeOrigin() + dropRequestTime
                && catalog.list(QueryEntry.KIND).stream()
                        .filter(entry -> entry.resolveQueryName().equals(name))
                        .noneMatch(entry -> readsExpiredInput(catalog, entry, Math.max(start, reader.getFrontier())));
    }

    private String drawOptions(QueryVersion version) {
        mayFail |= version.canFail();
        if (schema != null && context.random().nextBoolean()) {
            return ONE_STAGE_OPTIONS;
        }
        return "placement = '" + context.drawElement(List.of("fused", "staged", "scattered")) + "', parallelism = "
                + context.random().nextInt(1, 3) + ", replicas = " + context.drawElement(List.of(2, 2, 3));
    }

    private void repeatAfterConflict(String sql) {
        context.statements().runStatement(() -> sql, message -> {
            if (message.isEmpty()) {
                repeatAfterConflict(sql);
            } else if (sql.endsWith("PURGE")) {
                purgeListener.run();
            }
        });
    }

    /** Asks for the start, since the reply that named it is lost. */
    private void fetchStart() {
        Futures.addCallbacks(
                context.statements().drawClient().describeQuery(name),
                description -> startSubscribers(description.start()),
                _ -> context.world().schedule(Timestamps.SECOND, this::fetchStart));
    }

    private void startSubscribers(long queryStart) {
        start = queryStart;
        isCreated = true;
        endpoints.forEach(endpoint -> subscribe(endpoint, Timestamps.BEGINNING));
    }

    private RecordSubscriber subscribe(Endpoint endpoint, long from) {
        RecordSubscriber subscriber =
                new RecordSubscriber(endpoint, record, from, failed -> handleFailure(endpoint, failed));
        subscribers.add(subscriber);
        return subscriber;
    }

    /** The retention counts back from a version's frontier. If its streams are closed, that is its boundary, which can be a window ahead. */
    private long computeExpiryTime() {
        long maxBoundary = versionsByNumber.values().stream()
                .mapToLong(version -> version.isConfirmed()
                        ? version.boundary()
                        : context.computeMaxEventTime(version.requestTime())
                                + QueryShape.WINDOW_SECONDS * Timestamps.SECOND)
                .max()
                .orElseThrow();
        return Math.max(context.computeMaxEventTime(context.world().getTime()), maxBoundary) - RETENTION_NANOS;
    }

    private boolean isExpired(RecordSubscriber subscriber) {
        return mayExpire
                && subscriber.getFailure().endsWith("was requested")
                && subscriber.getFrontier() < computeExpiryTime();
    }

    /** A version that is dropped before its input reaches its boundary, or fails before it, leaves a gap. {@link #checkRecord} requires that nothing delivered is in it. */
    private boolean hasReachedDrop(RecordSubscriber subscriber) {
        String failure = subscriber.getFailure();
        return isDropped()
                && (failure.contains("was dropped")
                        || (mayFail && failure.contains("has a gap"))
                        || (failure.contains("stopped before")
                                && (subscriber.findGapEnd() > context.eventTimeOrigin() + dropRequestTime
                                        || Math.max(start, subscriber.getFrontier()) >= inputFrontierAtDrop)));
    }

    private boolean hasUnavoidableGap(RecordSubscriber subscriber) {
        long gapEnd = subscriber.findGapEnd();
        return gapEnd > subscriber.getFrontier() && mayHaveGap(subscriber.getFrontier()) && mayHaveGap(gapEnd - 1);
    }

    /** After the loss of all replicas, only trimmed input or the memory quota can prevent the recomputation of a result time. */
    private boolean mayHaveGap(long resultTime) {
        CatalogSnapshot catalog = context.cluster().getCatalog();
        List<QueryEntry> entries = catalog.list(QueryEntry.KIND).stream()
                .filter(entry -> entry.resolveQueryName().equals(name))
                .toList();
        long time = Math.max(
                resultTime,
                entries.stream().mapToLong(QueryEntry::computeRecordStart).min().orElse(start));
        return context.profile() == Profile.LOST_REPLICAS
                && entries.stream()
                        .filter(entry -> entry.span().from() <= time
                                && time < entry.span().to())
                        .anyMatch(entry -> canExceedQuota(entry) || readsExpiredInput(catalog, entry, time));
    }

    private boolean canExceedQuota(QueryEntry entry) {
        return versionsByNumber.values().stream()
                .anyMatch(version -> version.canFail() && entry.sql().contains(" " + version.formatSuffix()));
    }

    private static boolean readsExpiredInput(CatalogSnapshot catalog, QueryEntry entry, long resultTime) {
        long inputFrom = Timestamps.subtract(resultTime, QueryShape.WINDOW_SECONDS * Timestamps.SECOND);
        return entry.plan().scans().stream()
                .anyMatch(scan -> TrimLimitEntry.findLimit(catalog, scan.table()) > inputFrom);
    }

    /** Only a drop, the memory quota, an outdated plan, the retention of the record and the loss of all replicas may end a subscription. */
    private void handleFailure(Endpoint endpoint, RecordSubscriber subscriber) {
        String failure = subscriber.getFailure();
        if (!failure.equals(lastFailure)) {
            context.logEvent(subscriber.toString());
            lastFailure = failure;
        }
        if (isPurged || hasReachedDrop(subscriber)) {
            subscribers.remove(subscriber);
        } else if (isExpired(subscriber)) {
            scheduleResubscription(endpoint, subscriber, Timestamps.BEGINNING);
        } else if (mayFail && failure.contains("memory")) {
            scheduleResubscription(endpoint, subscriber, subscriber.getFrontier());
        } else if (failure.contains(PLAN_PROBLEM)) {
            resumeQuery();
            scheduleResubscription(endpoint, subscriber, subscriber.getFrontier());
        } else if (reusesName
                && subscriber.getStart() == Timestamps.END
                && failure.matches(".*(was dropped|another query).*")) {
            // A stale node has described the purged query, whose replicas have delivered nothing.
            scheduleResubscription(endpoint, subscriber, subscriber.getFrontier());
        } else if (hasUnavoidableGap(subscriber)) {
            scheduleResubscription(endpoint, subscriber, subscriber.findGapEnd());
        } else {
            context.world()
                    .fail(new ViolationError(
                            subscriber.findGapEnd() > Timestamps.BEGINNING
                                    ? Violation.Severity.SAFETY
                                    : Violation.Severity.ERROR,
                            subscriber.toString()));
        }
    }

    private void scheduleResubscription(Endpoint endpoint, RecordSubscriber subscriber, long from) {
        context.world().schedule(RESUBSCRIBE_DELAY_NANOS, () -> {
            subscribers.remove(subscriber);
            if (from != Timestamps.END && !isPurged) {
                subscribe(endpoint, from);
            }
        });
    }
}
