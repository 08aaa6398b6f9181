package org.australis.dataflow;

import java.util.List;
import org.australis.dataflow.stage.StableState;
import org.australis.protocol.RpcMethod;

/** The open sessions in the stable state of one node's replicas of a query. */
public record OpenSessions(List<Replica> replicas) {
    /** The request is the id of a version. */
    public static final RpcMethod<Long, OpenSessions> LIST_OPEN_SESSIONS =
            new RpcMethod<>("list_open_sessions", Long.class, OpenSessions.class);

    /** {@code start} is {@link StableState#getOpenSessionStart} at {@code cursor}. */
    public record Replica(int stage, int partition, long start, long cursor) {}
}
