package org.australis.lab.skywatch.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.check.ProtocolChecker;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.runtime.ClusterDirectory;
import org.jspecify.annotations.Nullable;

/** Creates or drops one further query per interval, on a thread of its own, and subscribes to each for its whole life. */
final class QueryChurn implements AutoCloseable {
    /** A change drops a query with the probability of their number divided by this. So about half as many run, for varying times. */
    private static final int MAX_RUNNING_COUNT = 16;

    private static final Pattern VIEW_HEADER = Pattern.compile("CREATE VIEW (\\w+)");

    private record FurtherQuery(SkyWatchQuery query, SubscriptionHistory history) {
        boolean hasEnded() {
            return history.findFailure().isPresent() || history.getStableFrontier() == Timestamps.END;
        }
    }

    private final AustralisClient client;
    private final List<SkyWatchQuery> templates;
    private final WallClock clock;
    private final SplittableRandom random;
    private final List<FurtherQuery> created = new CopyOnWriteArrayList<>();
    private final List<ChurnRecord.Attempt> attempts = new CopyOnWriteArrayList<>();
    private final List<FurtherQuery> running = new ArrayList<>();
    private final List<FurtherQuery> dropped = new ArrayList<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("query-churn").factory());

    /** The change that has yet to succeed. */
    private @Nullable BooleanSupplier pendingChange;

    private @Nullable Future<?> task;
    private long nextChangeTime;

    /** It uses the first region, and derives its queries from those of {@code options}. */
    QueryChurn(ClusterDirectory directory, RunOptions options, WallClock clock) {
        client = AustralisClient.connect(directory, LocalClusterOptions.formatRegionName(0));
        templates = options.queries();
        this.clock = clock;
        random = new SplittableRandom(options.seed());
    }

    /** Changes begin at {@code startTime}, and none begins after {@code endTime}. */
    void startChanges(Duration interval, long startTime, long endTime) {
        task = executor.scheduleAtFixedRate(
                () -> {
                    long now = clock.getTime();
                    // The changes that a slow statement has delayed are not made up.
                    if (now < endTime && now >= nextChangeTime) {
                        nextChangeTime = now + interval.toNanos() / 2;
                        makeChange();
                    }
                },
                startTime - clock.getTime(),
                interval.toNanos(),
                TimeUnit.NANOSECONDS);
    }

    /** Waits for the statement in progress. */
    void stopChanges() {
        if (task != null && task.state() == Future.State.FAILED) {
            throw new IllegalStateException("the query churn has failed", task.exceptionNow());
        }
        executor.close();
    }

    boolean haveAllEnded() {
        return created.stream().allMatch(FurtherQuery::hasEnded);
    }

    ChurnRecord createRecord() {
        return new ChurnRecord(created.stream().map(QueryChurn::describeLife).toList(), List.copyOf(attempts));
    }

    @Override
    public void close() {
        executor.shutdownNow();
        client.close();
    }

    private void makeChange() {
        if (pendingChange == null) {
            pendingChange = drawChange();
        }
        if (pendingChange.getAsBoolean()) {
            pendingChange = null;
            dropped.removeIf(further -> further.hasEnded() && tryPurge(further.query()));
        }
    }

    private BooleanSupplier drawChange() {
        if (random.nextInt(MAX_RUNNING_COUNT) < running.size()) {
            FurtherQuery further = running.remove(random.nextInt(running.size()));
            String statement = "DROP QUERY " + further.query().name();
            return () -> tryExecute(statement, statement) && dropped.add(further);
        }
        SkyWatchQuery query =
                SkyWatchWorkload.createFurtherQuery(templates.get(random.nextInt(templates.size())), created.size());
        return () -> tryExecute("CREATE QUERY " + query.name(), query.sql()) && subscribeQuery(query);
    }

    private boolean subscribeQuery(SkyWatchQuery query) {
        FurtherQuery further = new FurtherQuery(query, new SubscriptionHistory(query, 0, clock::getTime, (_, _) -> {}));
        client.subscribe(query.name(), Timestamps.BEGINNING, further.history());
        created.add(further);
        return running.add(further);
    }

    private boolean tryPurge(SkyWatchQuery query) {
        String statement = "DROP QUERY " + query.name() + " PURGE";
        List<String> viewDrops = VIEW_HEADER
                .matcher(query.sql())
                .results()
                .map(view -> "; DROP VIEW " + view.group(1))
                .toList();
        return tryExecute(statement, statement + String.join("", viewDrops.reversed()));
    }

    /** Returns false if {@code sql} should be repeated. Any other error may mean that an earlier attempt has taken effect. */
    private boolean tryExecute(String statement, String sql) {
        long startTime = clock.getTime();
        try {
            client.executeSql(sql);
            attempts.add(new ChurnRecord.Attempt(statement, startTime, clock.getTime(), null, ""));
            return true;
        } catch (AustralisException error) {
            attempts.add(new ChurnRecord.Attempt(
                    statement, startTime, clock.getTime(), error.code(), String.valueOf(error.getMessage())));
            return error.code() != AustralisException.Code.UNAVAILABLE;
        }
    }

    private static ChurnRecord.Life describeLife(FurtherQuery further) {
        SubscriptionHistory history = further.history();
        Batch rows = history.collectStableRows();
        Optional<String> problem = history.hasEndedByDrop()
                ? ProtocolChecker.findBreachBeforeDrop(history.listReceipts())
                : history.findFailure().or(() -> ProtocolChecker.findBreach(history.listReceipts()));
        return new ChurnRecord.Life(
                further.query(),
                history.getQueryStart(),
                history.getStableFrontier(),
                rows.rowCount(),
                RowHash.computeDigest(rows),
                problem.orElse(""));
    }
}
