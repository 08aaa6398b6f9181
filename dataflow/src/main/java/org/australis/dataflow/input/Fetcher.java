package org.australis.dataflow.input;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.exchange.TransferTimeout;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/** Runs the fetches of one priority from one partition, one at a time, and avoids the members that have just failed one. */
final class Fetcher implements SessionHandler {
    /** Receives the answers. */
    interface Listener {
        void onFetchedBlock(RowBlock block, boolean isBacklog);

        /** A fetch has ended at {@code time}, with {@code Trimmed}, {@code FetchFailure} or, for any other reason, {@code FetchEnd}. */
        void onFetchEnd(String nodeName, long time, InputMessage outcome);
    }

    private record Connection(String nodeName, Session transport, InputSession session) {}

    private record RunningFetch(InputRequest.Fetch request, SelectionVersion version) {}

    private final Endpoint endpoint;
    private final boolean isBacklog;
    private final Listener listener;
    private final Map<String, Long> failureNanosByNode = new HashMap<>();
    private final TransferTimeout timeout;
    private TableStreams table;
    private @Nullable Connection connection;
    private @Nullable RunningFetch fetch;
    private long cursor;
    private long lastUseNanos;

    Fetcher(Endpoint endpoint, TableStreams table, boolean isBacklog, Listener listener) {
        this.endpoint = endpoint;
        this.table = table;
        this.isBacklog = isBacklog;
        this.listener = listener;
        timeout = new TransferTimeout(endpoint);
    }

    boolean isIdle() {
        return fetch == null;
    }

    /** Returns those of {@code links} whose members may be asked now, the one that failed least recently first. */
    List<MemberLink> orderLinks(List<MemberLink> links) {
        long maxFailureNanos = endpoint.monotonicNanos() - endpoint.timeouts().retryIntervalNanos();
        ToLongFunction<MemberLink> failureNanosFinder =
                link -> failureNanosByNode.getOrDefault(link.getNodeName(), Long.MIN_VALUE);
        return links.stream()
                .filter(link -> failureNanosFinder.applyAsLong(link) <= maxFailureNanos)
                .sorted(Comparator.comparingLong(failureNanosFinder))
                .toList();
    }

    void startFetch(String nodeName, InputRequest.Fetch request, SelectionVersion version) {
        if (connection == null || !connection.nodeName().equals(nodeName)) {
            close();
            connection = new Connection(
                    nodeName,
                    endpoint.messenger()
                            .connect(nodeName, Service.INPUT, isBacklog ? TrafficClass.BULK : TrafficClass.LIVE, this),
                    new InputSession(table));
        } else {
            connection.transport().send(request::write);
        }
        fetch = new RunningFetch(request, version);
        cursor = request.span().from();

        timeout.recordActivity();
    }

    /** Abandons a fetch whose member does not satisfy {@code mayRespond} or sends nothing, and closes an unused session. */
    void checkTimeouts(Predicate<String> mayRespond) {
        if (connection != null
                && (isIdle()
                        ? endpoint.monotonicNanos() - lastUseNanos
                                > endpoint.timeouts().sessionTimeoutNanos()
                        : !mayRespond.test(connection.nodeName()) || timeout.tryExpire())) {
            onClose(connection.transport());
        }
    }

    void applyTable(TableStreams newTable) {
        table = newTable;
        if (connection != null) {
            connection.session().applyTable(newTable);
        }
    }

    void close() {
        if (connection != null) {
            connection.transport().close();
        }
        connection = null;
        fetch = null;
    }

    @Override
    public void onOpen(Session transport) {
        if (fetch != null) {
            transport.send(fetch.request()::write);
        }
    }

    @Override
    public void onMessage(Session transport, WireReader message) {
        if (connection == null || fetch == null) {
            throw message.createError("no fetch is running");
        }
        timeout.recordActivity();
        switch (InputMessage.read(message)) {
            case null -> {}
            case InputMessage.Membership membership -> connection.session().applyMembership(membership);
            case InputMessage.FetchedRows rows -> {
                cursor = rows.span().to();
                failureNanosByNode.remove(connection.nodeName());
                // A fetch is its own session, so no later frontier vouches for its uncommitted rows.
                RowBlock.State state = rows.isCommitted() ? RowBlock.State.VOUCHED : RowBlock.State.ORPHANED;
                listener.onFetchedBlock(
                        new RowBlock(connection.session(), fetch.version(), rows.span(), rows.rows(), state),
                        isBacklog);
            }
            case InputMessage outcome -> endFetch(outcome);
        }
    }

    @Override
    public void onClose(Session transport) {
        if (connection != null && fetch != null) {
            failureNanosByNode.put(connection.nodeName(), endpoint.monotonicNanos());
            endFetch(new InputMessage.FetchEnd());
        }
        close();
    }

    private void endFetch(InputMessage outcome) {
        String nodeName = Objects.requireNonNull(connection).nodeName();
        if (cursor == Objects.requireNonNull(fetch).request().span().from()) {
            failureNanosByNode.put(nodeName, endpoint.monotonicNanos());
        }
        fetch = null;
        lastUseNanos = endpoint.monotonicNanos();
        listener.onFetchEnd(nodeName, cursor, outcome);
    }

    /** Returns whether the last fetch from a member has failed. */
    boolean hasFailed(String nodeName) {
        return failureNanosByNode.containsKey(nodeName);
    }
}
