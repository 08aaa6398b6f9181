package org.australis.protocol.admin;

import java.util.List;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.security.Permission;
import org.australis.protocol.security.Principal;

/** The calls that manage tokens. A client generates the secret and sends only its hash. */
public final class TokenMethods {
    /** Returns a catalog version that includes the token. Repeating the same request succeeds. */
    public static final RpcMethod<Principal, Long> CREATE_TOKEN =
            new RpcMethod<>("create_token", Principal.class, Long.class, Permission.ADMIN);
    /** Returns a catalog version that lacks the token. */
    public static final RpcMethod<AdminMethods.NameRequest, Long> REVOKE_TOKEN =
            new RpcMethod<>("revoke_token", AdminMethods.NameRequest.class, Long.class, Permission.ADMIN);

    public static final RpcMethod<ListRequest, TokenList> LIST_TOKENS =
            new RpcMethod<>("list_tokens", ListRequest.class, TokenList.class, Permission.ADMIN);

    private TokenMethods() {}

    /** Asks for the valid tokens. */
    public record ListRequest() {}

    /** The valid tokens, in the order of their names. */
    public record TokenList(List<Principal> tokens) {}
}
