package org.australis.cluster.catalog;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.rpc.RpcMethod;

/** The messages between a node and the voters. */
public final class CatalogProtocol {
    /** Sent to every voter. The leader appends the transaction, and each voter answers when it has applied it. */
    public static final RpcMethod<SubmitRequest, SubmitResponse> SUBMIT =
            new RpcMethod<>("catalog_submit", SubmitRequest.class, SubmitResponse.class);

    /** Returns the leader's version, once a majority has confirmed the leader. */
    public static final RpcMethod<VersionRequest, VersionResponse> GET_LEADER_VERSION =
            new RpcMethod<>("catalog_get_leader_version", VersionRequest.class, VersionResponse.class);

    private CatalogProtocol() {}

    /** {@code requestId} is random, and makes repeated requests take effect once. {@code transaction} is encoded. */
    public record SubmitRequest(long requestId, byte[] transaction, long knownVersion) {}

    /** {@code update} is an encoded {@link Update} from the known version, or empty if that would be large. */
    public record SubmitResponse(boolean applied, long version, byte[] update) {}

    /** {@code forwarded} is whether another voter sent the request, so that it is not forwarded again. */
    public record VersionRequest(boolean forwarded) {}

    /** The version that includes every transaction acknowledged before the request. */
    public record VersionResponse(long version) {}

    /**
     * What a voter sends on a watch session, after the node has sent its version.
     *
     * @param leader the node that the voter knows as the leader, or empty
     */
    public record Update(long catalogId, String leader, CatalogDelta delta) {
        public static Update read(WireReader reader) {
            return new Update(reader.readLong(), reader.readString(), CatalogDelta.read(reader));
        }

        public void write(WireWriter writer) {
            writer.writeLong(catalogId);
            writer.writeString(leader);
            delta.write(writer);
        }
    }
}
