package org.australis.simulation.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.australis.client.admin.AdminClient;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.simulation.SimulatedCluster;
import org.australis.testkit.SimulatedWorld;

/** Sends statements from random regions, repeats them until they have taken effect, and logs their replies. */
public final class StatementRunner {
    private final SimulatedWorld world;
    private final RandomGenerator random;
    private final List<AdminClient> clients;
    private final List<String> events = new ArrayList<>();
    private int pendingCount;

    public StatementRunner(SimulatedWorld world, SimulatedCluster cluster) {
        this.world = world;
        random = world.createRandom();
        clients = cluster.getConfig().listRegions().stream()
                .map(region -> new AdminClient(cluster.createClient("operator-" + region, region)))
                .toList();
    }

    public boolean isIdle() {
        return pendingCount == 0;
    }

    public String formatEvents() {
        return String.join("\n", events);
    }

    public void logEvent(String event) {
        events.add(world.getTime() / Timestamps.MILLISECOND + " ms: " + event);
    }

    /** Sends one statement once. {@code replyListener} gets its message. */
    public void sendStatement(String sql, Consumer<String> replyListener, Consumer<AustralisException> errorListener) {
        sendScript(sql, messages -> replyListener.accept(messages.getFirst()), errorListener);
    }

    /** Sends a script once. {@code replyListener} gets the message of each statement. */
    public void sendScript(
            String sql, Consumer<List<String>> replyListener, Consumer<AustralisException> errorListener) {
        pendingCount++;
        logEvent(sql);
        Futures.addCallbacks(
                drawClient().executeSql(sql),
                response -> {
                    pendingCount--;
                    List<String> messages = response.results().stream()
                            .map(result -> result.message())
                            .toList();
                    messages.forEach(message -> logEvent("  " + message));
                    replyListener.accept(messages);
                },
                error -> {
                    pendingCount--;
                    logEvent("  " + sql + ": " + error.getMessage());
                    errorListener.accept(error);
                });
    }

    public AdminClient drawClient() {
        return clients.get(random.nextInt(clients.size()));
    }

    /**
     * Calls {@code listener} with the message of a success, or with an empty one after a conflict, which shows that another attempt
     * has taken effect.
     */
    public void runStatement(Supplier<String> sqlSupplier, Consumer<String> listener) {
        sendStatement(sqlSupplier.get(), listener, error -> {
            if (error.code() == AustralisException.Code.CONFLICT) {
                listener.accept("");
            } else if (error.code() == AustralisException.Code.UNAVAILABLE
                    // A node that is cut off may not know a new stream.
                    || error.code() == AustralisException.Code.NOT_FOUND
                    || String.valueOf(error.getMessage()).contains("cannot start at")) {
                pendingCount++;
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
