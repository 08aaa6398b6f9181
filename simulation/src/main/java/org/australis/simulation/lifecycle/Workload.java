package org.australis.simulation.lifecycle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.io.Scheduler;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.membership.QueryShape;
import org.australis.simulation.workload.Topology;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** Draws the statements on streams and queries, and the faults of sources and subscribers. */
final class Workload {
    private static final List<String> TABLES = List.of("readings", "markers");
    private static final int STREAMS_PER_TABLE = 5;
    private static final int MAX_QUERY_COUNT = 5;
    private static final long SHORT_RETENTION_NANOS = 3 * Timestamps.SECOND;

    private enum Action {
        CREATE_STREAM,
        CREATE_STREAM_TWICE,
        PAUSE_STREAM,
        CLOSE_STREAM,
        SUSPEND_SOURCE,
        RESTART_SOURCE,
        SEND_BURST,
        DELAY_SEGMENT,
        ABANDON_HOLES,
        STEP_SOURCE_CLOCK,
        CREATE_QUERY,
        REPLACE_QUERY,
        REPLACE_QUERY_OPTIONS,
        RESUME_QUERY,
        MARK_PLAN_OUTDATED,
        DROP_QUERY,
        DROP_QUERY_IN_OUTAGE,
        ADD_SUBSCRIBER,
        PAUSE_SUBSCRIBER
    }

    private final RunContext context;
    private final RandomGenerator random;
    private final List<Action> actions = new ArrayList<>(List.of(Action.CREATE_STREAM, Action.CREATE_QUERY));
    private final List<Endpoint> subscriberEndpoints;
    private final Map<String, Long> retentionsByTable = new TreeMap<>();
    private final List<StreamDriver> streams = new ArrayList<>();
    private final List<QueryDriver> queries = new ArrayList<>();
    private final @Nullable SchemaWorkload schema;
    private Scheduler.Timer timer = () -> {};

    /** Creates the tables. Each seed has its own frequencies of the actions, and omits some. */
    Workload(RunContext context) {
        this.context = context;
        random = context.random();
        Stream.of(Action.values())
                .forEach(action -> actions.addAll(Collections.nCopies(
                        random.nextInt(action == Action.DROP_QUERY || action == Action.DROP_QUERY_IN_OUTAGE ? 2 : 4),
                        action)));
        subscriberEndpoints = Stream.of("subscriber-0", "subscriber-1")
                .map(name -> context.cluster().createClient(name, context.drawRegion()))
                .toList();
        List<Endpoint> sourceEndpoints = IntStream.range(0, context.topology().getSiteCount())
                .mapToObj(site -> context.cluster()
                        .createClient(
                                Topology.getSourceName(site), context.topology().getRegionOfSite(site)))
                .toList();
        List<TableDriver> tables = new ArrayList<>();
        for (String table : TABLES) {
            tables.add(new TableDriver(context, createTable(table)));
            IntStream.rangeClosed(1, STREAMS_PER_TABLE)
                    .forEach(id -> streams.add(
                            new StreamDriver(context, context.drawElement(sourceEndpoints), tables.getLast(), id)));
        }
        schema = context.changesSchema()
                ? new SchemaWorkload(
                        context,
                        tables,
                        TABLES.stream()
                                .filter(table -> Objects.equals(retentionsByTable.get(table), SHORT_RETENTION_NANOS))
                                .toList(),
                        SHORT_RETENTION_NANOS)
                : null;
    }

    boolean canQueriesFail() {
        return queries.stream().anyMatch(QueryDriver::canFail);
    }

    void startActions() {
        IntStream.range(0, random.nextInt(1, 8))
                .forEach(_ -> context.drawElement(streams).createStream());
        createQuery();
        createQuery();
        scheduleAction();
        if (schema != null) {
            schema.startActions();
        }
    }

    /** Stops the actions, and creates the remaining streams, so that every query has input. */
    void stopActions() {
        timer.cancel();
        if (schema != null) {
            schema.stopActions();
        }
        streams.stream()
                .filter(stream -> stream.getRequestTime() == Timestamps.END)
                .forEach(StreamDriver::createStream);
        waitForStatements();
    }

    /** Resumes all streams and queries, and waits for current output. Closing the streams first could hide a stall. */
    void checkProgress() {
        streams.forEach(StreamDriver::resumeStream);
        queries.forEach(QueryDriver::resumeQuery);
        waitForStatements();
        long time = context.getEventTime();
        // A purge that completes meanwhile adds the next query of its name.
        for (int index = 0; index < queries.size(); index++) {
            queries.get(index).waitForSubscribers(time);
        }
    }

    /** Closes the streams, and checks every record and the retained rows of each table. */
    void checkRecords() {
        streams.forEach(StreamDriver::closeByStatement);
        streams.forEach(stream ->
                context.waitUntil(stream::isFinished, () -> "a segment of " + stream + " or its CLOSE has no outcome"));
        queries.forEach(query -> query.waitForSubscribers(Timestamps.END));
        queries.forEach(QueryDriver::checkRecord);
        retentionsByTable.forEach(this::auditTable);
    }

    private void auditTable(String table, long retentionNanos) {
        QueryDriver audit =
                new QueryDriver(context, "audit_" + table, subscriberEndpoints.subList(0, 1), streams, schema);
        QueryShape.Selection all = new QueryShape.Selection(
                table, IntStream.rangeClosed(1, STREAMS_PER_TABLE).boxed().toList());
        audit.createQuery(new QueryShape(QueryShape.Kind.FILTER, all, all), "earliest");
        context.waitUntil(audit::isCreated, () -> "the audit of " + table + " was not created");
        if (audit.getStart()
                > Timestamps.subtract(
                        context.computeMaxEventTime(context.world().getTime()), retentionNanos)) {
            throw new ViolationError(
                    Violation.Severity.SAFETY,
                    "table " + table + " is trimmed up to " + Timestamps.format(audit.getStart())
                            + ", within its retention");
        }
        audit.waitForSubscribers(Timestamps.END);
        audit.checkRecord();
    }

    private TableDefinition createTable(String table) {
        boolean expires = random.nextBoolean();
        retentionsByTable.put(table, expires ? SHORT_RETENTION_NANOS : Timestamps.END);
        String sql = "CREATE TABLE " + table
                + " (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, amount INT NOT NULL) WITH (stream_column = 'stream_id', retention = '"
                + (expires ? Durations.formatDuration(SHORT_RETENTION_NANOS) : "7d") + "')";
        context.logEvent(sql);
        context.cluster().executeSql(sql);
        return context.cluster()
                .await(context.cluster().getAdmin().describeTable(table))
                .definition();
    }

    private void waitForStatements() {
        context.waitUntil(
                () -> context.statements().isIdle()
                        && (schema == null || schema.isIdle())
                        && queries.stream().allMatch(QueryDriver::isCreated)
                        && streams.stream().allMatch(stream -> stream.getConfirmationTime() != Timestamps.END),
                () -> "a statement did not take effect");
    }

    private void scheduleAction() {
        timer = context.world()
                .schedule(
                        random.nextLong(
                                random.nextInt(3) == 0
                                        ? Timestamps.SECOND / 2
                                        : (context.profile() == Profile.HISTORY_COPY ? 30 : 5) * Timestamps.SECOND),
                        () -> {
                            Action action = context.drawElement(actions);
                            boolean createsStream =
                                    action == Action.CREATE_STREAM || action == Action.CREATE_STREAM_TWICE;
                            runAction(
                                    action,
                                    drawTarget(
                                            streams,
                                            stream -> createsStream
                                                    ? stream.getConfirmationTime() == Timestamps.END
                                                    : stream.isOpen()),
                                    drawTarget(queries, query -> !query.isDropped()));
                            scheduleAction();
                        });
    }

    /** Mostly draws a target for which the action has an effect. The statement for another is refused. */
    private <T> T drawTarget(List<T> candidates, Predicate<T> hasEffect) {
        List<T> preferred = candidates.stream().filter(hasEffect).toList();
        return context.drawElement(preferred.isEmpty() || random.nextInt(4) == 0 ? candidates : preferred);
    }

    private void runAction(Action action, StreamDriver stream, QueryDriver query) {
        switch (action) {
            case CREATE_STREAM -> stream.createStream();
            case CREATE_STREAM_TWICE -> {
                stream.createStream();
                stream.createStream();
            }
            case PAUSE_STREAM -> stream.pauseStream();
            case CLOSE_STREAM -> stream.closeStream();
            case SUSPEND_SOURCE -> stream.suspendSource(context.drawDurationNanos());
            case RESTART_SOURCE -> stream.restartSource();
            case SEND_BURST -> stream.sendBurst();
            case DELAY_SEGMENT -> stream.delayNextSegment(context.drawDurationNanos());
            case ABANDON_HOLES -> stream.abandonNextSegment();
            case STEP_SOURCE_CLOCK ->
                stream.setClockLead(random.nextLong(-20 * Timestamps.SECOND, context.maxClockLeadNanos()));
            case CREATE_QUERY -> createQuery();
            case REPLACE_QUERY -> query.replaceQuery(drawShape());
            case REPLACE_QUERY_OPTIONS -> query.replaceQuery(null);
            case MARK_PLAN_OUTDATED -> query.markPlanOutdated();
            case RESUME_QUERY -> query.resumeQuery();
            case DROP_QUERY -> query.dropQuery();
            case DROP_QUERY_IN_OUTAGE -> dropQueryInOutage(stream, query);
            case ADD_SUBSCRIBER -> query.addSubscriber();
            case PAUSE_SUBSCRIBER -> query.pauseSubscriber();
        }
    }

    /** Replaces and drops {@code query}. The source of {@code stream} is silent until all subscriptions have ended. */
    private void dropQueryInOutage(StreamDriver stream, QueryDriver query) {
        if (query.isCreated() && !query.isDropped()) {
            stream.suspendSourceUntil(query::haveSubscriptionsEnded);
            context.world().schedule(2 * Timestamps.SECOND, () -> query.replaceQuery(null));
            context.world().schedule(4 * Timestamps.SECOND, query::dropQuery);
        }
    }

    private void createQuery() {
        if (queries.size() < MAX_QUERY_COUNT) {
            createQuery(new QueryDriver(context, "query_" + queries.size(), subscriberEndpoints, streams, schema));
        }
    }

    private void createQuery(QueryDriver query) {
        queries.add(query);
        query.setSuccessorListener(this::createQuery);
        query.createQuery(drawShape(), random.nextBoolean() ? "earliest" : "latest");
    }

    private QueryShape drawShape() {
        QueryShape.Kind kind = random.nextInt(4) == 0
                ? QueryShape.Kind.DISTINCT_PAIRS
                : context.drawElement(
                        List.copyOf(EnumSet.range(QueryShape.Kind.FILTER, QueryShape.Kind.DISTINCT_PAIRS)));
        return new QueryShape(kind, drawSelection(), drawSelection());
    }

    private QueryShape.Selection drawSelection() {
        return QueryShape.Selection.drawSelection(random, context.drawElement(TABLES), STREAMS_PER_TABLE);
    }
}
