package org.australis.catalog.placement;

import java.util.List;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.AdminMethods;

/**
 * The share of one node's event loop that lanes have spent on live input since the last request. A replica counts half of its share of
 * the node's cores instead if that is more.
 *
 * @param total includes scans, and replicas that cannot move now
 */
public record MeasuredLoad(double total, List<Replica> movableReplicas) {
    public static final RpcMethod<AdminMethods.Ping, MeasuredLoad> MEASURE_LOAD =
            new RpcMethod<>("measure_load", AdminMethods.Ping.class, MeasuredLoad.class);

    /** The share of one stage replica. */
    public record Replica(String query, int stage, int partition, double load) {}
}
