package org.australis.catalog;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.security.Permission;

/** The messages between a node and the voters. */
public final class CatalogProtocol {
    /** Sent to every voter. The leader appends the part, and each voter answers when it has applied it. */
    public static final RpcMethod<SubmitRequest, SubmitResponse> SUBMIT =
            new RpcMethod<>("catalog_submit", SubmitRequest.class, SubmitResponse.class, Permission.ANY_NODE);

    /** Returns the leader's version, once a majority has confirmed the leader. */
    public static final RpcMethod<VersionRequest, VersionResponse> GET_LEADER_VERSION = new RpcMethod<>(
            "catalog_get_leader_version", VersionRequest.class, VersionResponse.class, Permission.ANY_NODE);

    /** Returns the versions that a node's copy has after the requested one. */
    public static final RpcMethod<CopyRequest, VersionResponse> GET_COPY =
            new RpcMethod<>("catalog_get_copy", CopyRequest.class, VersionResponse.class, Permission.ANY_NODE);

    private CatalogProtocol() {}

    /** {@code knownVersion} is the version of the sender's copy. */
    public record SubmitRequest(TransactionPart part, long knownVersion) {}

    /** {@code knownVersion} is the version of the sender's copy. */
    public record CopyRequest(long knownVersion) {}

    /** {@code applied} is meaningful for the last part of a transaction. */
    public record SubmitResponse(boolean applied, VersionResponse current) {}

    /** {@code forwarded} is whether another voter sent the request, so that it is not forwarded again. */
    public record VersionRequest(boolean forwarded) {}

    /**
     * A version that includes every transaction acknowledged before the request.
     *
     * @param update an encoded {@link Update} by which {@code voter} lets the receiver verify and advance its copy
     */
    public record VersionResponse(String voter, long version, byte[] update) {}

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
