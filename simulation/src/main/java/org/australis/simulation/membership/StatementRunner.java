package org.australis.simulation.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.australis.client.admin.AdminClient;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.simulation.SimulatedCluster;
import org.australis.testkit.SimulatedWorld;

/** Sends statements from random regions, repeats them until they have taken effect, and logs their replies. */
final class StatementRunner {
    private final SimulatedWorld world;
    private final RandomGenerator random;
    private final List<AdminClient> clients;
    private final List<String> events = new ArrayList<>();
    private int pendingCount;

    StatementRunner(SimulatedWorld world, SimulatedCluster cluster) {
        this.world = world;
        random = world.createRandom();
        clients = cluster.getConfig().listRegions().stream()
                .map(region -> new AdminClient(cluster.createClient("operator-" + region, region)))
                .toList();
    }

    boolean isIdle() {
        return pendingCount == 0;
    }

    String formatEvents() {
        return String.join("\n", events);
    }

    void logEvent(String event) {
        events.add(world.getTime() / Timestamps.MILLISECOND + " ms: " + event);
    }

    /** Calls {@code listener} after a success, or a conflict, which shows that another attempt has taken effect. */
    void runStatement(Supplier<String> sqlSupplier, Runnable listener) {
        String sql = sqlSupplier.get();
        pendingCount++;
        logEvent(sql);
        Futures.addCallbacks(
                clients.get(random.nextInt(clients.size())).executeSql(sql),
                response -> {
                    pendingCount--;
                    logEvent("  " + response.results().getFirst().message());
                    listener.run();
                },
                error -> {
                    logEvent("  " + sql + ": " + error.getMessage());
                    if (error.code() == AustralisException.Code.CONFLICT) {
                        pendingCount--;
                        listener.run();
                    } else if (error.code() == AustralisException.Code.UNAVAILABLE
                            // A node that is cut off may not know a new stream.
                            || error.code() == AustralisException.Code.NOT_FOUND
                            || String.valueOf(error.getMessage()).contains("cannot start at")) {
                        world.schedule(random.nextLong(20 * Timestamps.SECOND), () -> {
                            pendingCount--;
                            runStatement(sqlSupplier, listener);
                        });
                    } else {
                        world.fail(error);
                    }
                });
    }
}
