package org.australis.protocol.admin;

import java.util.List;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.security.Permission;

/** The calls that take nodes out of service. Every node serves them. */
public final class NodeMethods {
    public static final RpcMethod<StopRequest, StopCheck> CHECK_STOP =
            new RpcMethod<>("check_node_stop", StopRequest.class, StopCheck.class, Permission.STATUS);
    public static final RpcMethod<AdminMethods.Ping, NodeList> LIST_NODES =
            new RpcMethod<>("list_nodes", AdminMethods.Ping.class, NodeList.class, Permission.STATUS);

    /** Idempotent. */
    public static final RpcMethod<StateRequest, NodeDescription> SET_STATE =
            new RpcMethod<>("set_node_state", StateRequest.class, NodeDescription.class, Permission.ADMIN);

    /** Starts further moves towards the placement that the queries would get if they were created now. Idempotent. */
    public static final RpcMethod<AdminMethods.Ping, RegroupResponse> REGROUP_QUERIES =
            new RpcMethod<>("regroup_queries", AdminMethods.Ping.class, RegroupResponse.class, Permission.ADMIN);

    /** Makes a catalog voter vote although it cannot verify that its disk is current. Idempotent. */
    public static final RpcMethod<VoterRequest, VoterResponse> FORCE_VOTE =
            new RpcMethod<>("force_vote", VoterRequest.class, VoterResponse.class, Permission.ADMIN);

    /** Ends the hold that follows a restore of the catalog. Idempotent. */
    public static final RpcMethod<AdminMethods.Ping, ReleaseResponse> RELEASE_CLUSTER =
            new RpcMethod<>("release_cluster", AdminMethods.Ping.class, ReleaseResponse.class, Permission.ADMIN);

    private NodeMethods() {}

    /** Returns the name of the token that {@code voter} issues for {@link #RELEASE_CLUSTER}. */
    public static String formatRestoreTokenName(String voter) {
        return "restore-" + voter;
    }

    /** {@code wasHeld} is false if the call has changed nothing. */
    public record ReleaseResponse(boolean wasHeld) {}

    /** {@code pendingQueries} have a replica that is moving, or has yet to. */
    public record RegroupResponse(List<String> pendingQueries) {}

    /** Whether a node may hold replicas. */
    public enum NodeState {
        ACTIVE,
        /** Its replicas move to other nodes, and it gets no new ones. */
        DRAINING,
        /** It holds no replica, and the other nodes refuse its connections. The state is final. */
        REMOVED
    }

    /** The nodes that would be stopped together. */
    public record StopRequest(List<String> nodes) {}

    /** The reasons why the nodes must not be stopped now. It is safe to stop them if there is none. */
    public record StopCheck(List<String> reasons) {}

    /** Names a catalog voter. */
    public record VoterRequest(String node) {}

    /** {@code remainingWait} is what the voter still waits for, or empty. */
    public record VoterResponse(String remainingWait) {}

    /** Changes the state of one node. With {@code force}, a node that is down is removed although it has fragment replicas. */
    public record StateRequest(String node, NodeState state, boolean force) {}

    /** {@code replicas} names the fragments and ingest partitions of which the catalog assigns the node a copy. */
    public record NodeDescription(String name, String region, NodeState state, boolean voter, List<String> replicas) {}

    /** The nodes in the configuration of the node that answers. */
    public record NodeList(List<NodeDescription> nodes) {}
}
