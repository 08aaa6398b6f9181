package org.australis.transport.session;

import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.security.Principal;
import org.australis.transport.Authenticator;

/**
 * The first frame of a connection, which the connecting side sends.
 *
 * @param linkId a random number, which names the link together with the dialer's name and principal
 * @param isResumption whether the connection is a further path of an existing link
 * @param isStripe whether it instead joins the {@link LinkStripes} of that link
 * @param catalogOrigin that of a node; see {@link Authenticator#getCatalogOrigin}
 */
record Handshake(
        String name,
        String token,
        TrafficClass trafficClass,
        PeerKind peerKind,
        long linkId,
        boolean isResumption,
        long catalogOrigin,
        boolean isStripe) {
    static final int PROTOCOL_VERSION = 7;
    static final int MAX_BYTES = 1024;

    /** "AUST" in little-endian order. */
    private static final int MAGIC = 0x54535541;

    /** The ordinals are part of the wire format. */
    private enum Purpose {
        NEW_LINK,
        FURTHER_PATH,
        STRIPE
    }

    /** What the dialer claims to be. The ordinals are part of the wire format. */
    enum PeerKind {
        CLIENT,
        NODE,
        /** A node that connects through a tunnel. It authenticates as NODE does. */
        RELAYED_NODE,
        /** A node whose later frames carry the TLS connection of a tunnel. It vouches for nobody. */
        RELAY,
        /** A client that only opens tunnels. It presents the hash of its token, which every node has and which grants nothing else. */
        TUNNEL_CLIENT;

        boolean isClient() {
            return this == CLIENT || this == TUNNEL_CLIENT;
        }
    }

    Handshake(
            String name,
            String token,
            TrafficClass trafficClass,
            PeerKind peerKind,
            long linkId,
            boolean isResumption,
            long catalogOrigin) {
        this(name, token, trafficClass, peerKind, linkId, isResumption, catalogOrigin, false);
    }

    /** Creates the handshake of a client. */
    Handshake(String name, String token, TrafficClass trafficClass) {
        this(name, token, trafficClass, PeerKind.CLIENT);
    }

    /** Creates the handshake of a link that is never resumed. */
    Handshake(String name, String token, TrafficClass trafficClass, PeerKind peerKind) {
        this(name, token, trafficClass, peerKind, 0, false, 0);
    }

    Handshake toStripe() {
        return new Handshake(name, token, trafficClass, peerKind, linkId, true, catalogOrigin, true);
    }

    byte[] encode() {
        WireWriter writer = new WireWriter();
        writer.writeInt(MAGIC);
        writer.writeVarLong(PROTOCOL_VERSION);
        writer.writeString(name);
        writer.writeString(token);
        writer.writeEnum(trafficClass);
        writer.writeEnum(peerKind);
        writer.writeLong(linkId);
        writer.writeEnum(isStripe ? Purpose.STRIPE : isResumption ? Purpose.FURTHER_PATH : Purpose.NEW_LINK);
        if (catalogOrigin != 0) {
            writer.writeLong(catalogOrigin);
        }
        return writer.toByteArray();
    }

    /** Decodes a handshake, and throws unless its version is supported. */
    static Handshake decode(byte[] frame) {
        if (frame.length > MAX_BYTES) {
            throw AustralisException.corrupt(
                    "the handshake has " + frame.length + " bytes, but the limit is " + MAX_BYTES);
        }
        WireReader reader = new WireReader(frame);
        if (reader.readInt() != MAGIC) {
            throw reader.createError("the first frame is not an Australis handshake");
        }
        long version = reader.readVarLong();
        if (version != PROTOCOL_VERSION) {
            throw AustralisException.invalid(
                    "protocol version " + version + " is not supported; the node uses version " + PROTOCOL_VERSION);
        }
        String name = reader.readString();
        if (name.chars().anyMatch(Character::isISOControl)) {
            throw AustralisException.invalid("the name in the handshake has a control character");
        }
        String token = reader.readString();
        TrafficClass trafficClass = reader.readEnum(TrafficClass.values());
        PeerKind peerKind = reader.readEnum(PeerKind.values());
        long linkId = reader.readLong();
        Purpose purpose = reader.readEnum(Purpose.values());
        return new Handshake(
                name,
                token,
                trafficClass,
                peerKind,
                linkId,
                purpose != Purpose.NEW_LINK,
                reader.remaining() > 0 ? reader.readLong() : 0,
                purpose == Purpose.STRIPE);
    }

    /** Checks the claim against the token or against {@code certifiedName}, the name in the connection's certificate. */
    Principal authenticate(Authenticator authenticator, ClusterConfig config, String certifiedName) {
        if (peerKind.isClient()) {
            Principal principal = authenticateClient(authenticator);
            if (config.hasNode(name)) {
                throw principal.createForbiddenError("using the name of node " + name);
            }
            return principal;
        }
        boolean isAuthentic = authenticator.requiresCertificate()
                ? config.hasNode(name) && certifiedName.equals(name)
                : authenticator.isNodeToken(token);
        if (!isAuthentic) {
            throw new AustralisException(
                    AustralisException.Code.UNAUTHORIZED,
                    "the peer has no valid certificate or node token for node '" + name + "'");
        }
        if (authenticator.isRemovedNode(name)) {
            throw new AustralisException(
                    AustralisException.Code.UNAUTHORIZED, "node '" + name + "' has been removed from the cluster");
        }
        return Principal.ofNode(name);
    }

    private Principal authenticateClient(Authenticator authenticator) {
        if (peerKind == PeerKind.TUNNEL_CLIENT) {
            return authenticator.getPrincipalByHash(token);
        }
        // The client retries after UNAVAILABLE, and then gets the leader's answer.
        var _ = authenticator.resolveToken(token);
        return authenticator.authenticateClient(token);
    }

    @Override
    public String toString() {
        return "Handshake[" + name + ", " + trafficClass + "]";
    }
}
