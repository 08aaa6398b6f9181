package org.australis.simulation;

import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.simulation.history.SourceHistory;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.testkit.SimulatedWorld;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes streams and queries in the background, as an operator would, retrying each statement through faults. */
public final class Administrator {
    private static final Logger LOGGER = LoggerFactory.getLogger(Administrator.class);
    private static final long RETRY_NANOS = Timestamps.SECOND / 2;

    private final Simulation simulation;
    private final SimulatedWorld world;
    private int pendingCount;
    private String lastError = "none";

    Administrator(Simulation simulation, SimulatedWorld world) {
        this.simulation = simulation;
        this.world = world;
    }

    /** Stops a site's source, pauses its streams, and resumes both once {@code resumeCondition} holds. */
    public void pauseSite(int site, boolean byStream, BooleanSupplier resumeCondition) {
        SourceHistory source = simulation.getSource(site);
        stopSite(
                site,
                formatAlteration(site, byStream, "PAUSE"),
                () -> runWhen(resumeCondition, () -> {
                    source.setAwaited(true);
                    executeSql(formatAlteration(site, byStream, "RESUME"), () -> false, () -> resumeSource(source));
                }));
    }

    /** Stops a site's source for good and closes its streams. */
    public void closeSite(int site, boolean byStream) {
        stopSite(site, formatAlteration(site, byStream, "CLOSE"), () -> {});
    }

    /** Creates a query, subscribes to it, and then runs {@code callback}. */
    public void createQuery(QuerySpec query, Runnable callback) {
        executeSql(query.formatStatement(), () -> isRunning(query), () -> {
            simulation.addQuery(query);
            callback.run();
        });
    }

    /** Drops a query once {@code condition} holds. */
    public void dropQuery(QuerySpec query, BooleanSupplier condition) {
        runWhen(condition, () -> {
            simulation.recordDrop(query);
            executeSql("DROP QUERY " + query.name(), () -> !isRunning(query), () -> {});
        });
    }

    boolean isIdle() {
        return pendingCount == 0;
    }

    String getLastError() {
        return lastError;
    }

    private boolean isRunning(QuerySpec query) {
        QueryEntry entry = simulation.getCluster().getCatalog().find(QueryEntry.KIND, query.name());
        return entry != null && !entry.dropped();
    }

    /**
     * A pause follows the active streams, up to the clock. Beside a source that is ahead, it can therefore cover the start
     * of the tick in which RESUME returns, and rows of that tick would be refused.
     */
    private void resumeSource(SourceHistory source) {
        if (simulation.hasSourceAhead()) {
            runAfter(InputData.TICK_NANOS, source::resumeSending);
        } else {
            source.resumeSending();
        }
    }

    private void stopSite(int site, String sql, Runnable callback) {
        SourceHistory source = simulation.getSource(site);
        source.beginDraining();
        runWhen(source::isDrained, () -> {
            source.stopSending();
            executeSql(sql, () -> false, () -> {
                source.setAwaited(false);
                callback.run();
            });
        });
    }

    private String formatAlteration(int site, boolean byStream, String action) {
        return byStream
                ? simulation.getSource(site).listEventStreams().stream()
                        .map(stream -> "ALTER STREAM '" + stream + "' INTO " + InputData.EVENTS + " " + action + ";")
                        .collect(Collectors.joining("\n"))
                : "ALTER SITE '" + site + "' " + action;
    }

    private void runWhen(BooleanSupplier condition, Runnable action) {
        if (condition.getAsBoolean()) {
            action.run();
        } else {
            runAfter(InputData.TICK_NANOS, () -> runWhen(condition, action));
        }
    }

    private void runAfter(long delayNanos, Runnable action) {
        pendingCount++;
        world.schedule(delayNanos, () -> {
            pendingCount--;
            action.run();
        });
    }

    /** A failed statement may have taken effect. Unless it is idempotent, {@code isApplied} must detect that. */
    private void executeSql(String sql, BooleanSupplier isApplied, Runnable callback) {
        if (isApplied.getAsBoolean()) {
            callback.run();
            return;
        }
        pendingCount++;
        Futures.addCallbacks(
                simulation.getCluster().getAdmin().executeSql(sql),
                _ -> {
                    LOGGER.debug("{} succeeded", sql);
                    pendingCount--;
                    callback.run();
                },
                error -> {
                    lastError = String.valueOf(error.getMessage());
                    LOGGER.debug("{} failed: {}", sql, error.getMessage());
                    pendingCount--;
                    runAfter(RETRY_NANOS, () -> executeSql(sql, isApplied, callback));
                });
    }
}
