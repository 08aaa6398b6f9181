package org.australis.simulation.overload;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.australis.client.admin.AdminClient;
import org.australis.core.io.Futures;
import org.australis.protocol.admin.Blocker;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.testkit.SimulatedWorld;

/** An operator of an overloaded cluster. It reads the status, and creates and drops a query. It repeats no call. */
final class ManagementProbe {
    /** {@code endTime} is that of the answer, and stays {@code Long.MAX_VALUE} after an error. */
    private static final class Call {
        private final long startTime;
        private long endTime = Long.MAX_VALUE;
        private String description;

        Call(long startTime, String description) {
            this.startTime = startTime;
            this.description = description;
        }

        double computeSeconds() {
            return endTime == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : (endTime - startTime) / 1e9;
        }
    }

    private final SimulatedWorld world;
    private final AdminClient admin;
    private final List<Call> calls = new ArrayList<>();
    private final List<String> statusErrors = new ArrayList<>();

    ManagementProbe(SimulatedWorld world, AdminClient admin) {
        this.world = world;
        this.admin = admin;
    }

    void startCalls() {
        QuerySpec query = new QuerySpec("probe_" + calls.size(), QueryTemplate.FIRST_SITE, 10 * SECOND, List.of());
        startCall(
                "status",
                () -> admin.getStatus(""),
                status -> findStatusError(status).ifPresent(statusErrors::add));
        startCall(
                "CREATE QUERY",
                () -> admin.executeSql(query.formatStatement()),
                _ -> startCall("DROP QUERY", () -> admin.executeSql("DROP QUERY " + query.name()), _ -> {}));
    }

    /** A call that has not been answered counts as failed. */
    List<Budget.Measurement> listMeasurements() {
        Call slowestCall = calls.stream()
                .max(Comparator.comparingDouble(Call::computeSeconds))
                .orElseThrow();
        return List.of(
                Budget.ANSWER_TIME.createMeasurement(
                        slowestCall.computeSeconds(), Budget.MAX_ANSWER_SECONDS, slowestCall.description),
                Budget.WRONG_STATUSES.createMeasurement(
                        statusErrors.size(), 0, statusErrors.isEmpty() ? "" : statusErrors.getFirst()));
    }

    /** Describes how {@code status} fails to name an overload, or names a fault, although there is only the overload. */
    static Optional<String> findStatusError(ClusterStatus status) {
        List<Blocker> blockers = status.queries().stream()
                .flatMap(query -> query.blockers().stream())
                .toList();
        boolean namesOverload = status.nodes().stream().anyMatch(ClusterStatus.NodeStatus::overloaded)
                || blockers.stream().anyMatch(blocker -> blocker.cause() == Blocker.Cause.OVERLOAD);
        return Stream.of(
                        Stream.of("no node or blocker names the overload").filter(_ -> !namesOverload),
                        Stream.of("the catalog is unavailable").filter(_ -> !status.catalogAvailable()),
                        status.nodes().stream()
                                .filter(node -> !node.reachable())
                                .map(node -> node.name() + " is unreachable"),
                        blockers.stream()
                                .filter(blocker -> blocker.cause() != Blocker.Cause.OVERLOAD
                                        && blocker.cause() != Blocker.Cause.RECOVERY)
                                .map(blocker -> blocker.cause() + ": " + blocker.detail()))
                .flatMap(errors -> errors)
                .findFirst();
    }

    private <T> void startCall(String name, Supplier<CompletableFuture<T>> request, Consumer<T> answerListener) {
        Call call = new Call(world.getTime(), String.format(Locale.ROOT, "%s at %.1f s", name, world.getTime() / 1e9));
        calls.add(call);
        Futures.addCallbacks(
                request.get(),
                answer -> {
                    call.endTime = world.getTime();
                    answerListener.accept(answer);
                },
                error -> call.description += ": " + error.getMessage());
    }
}
