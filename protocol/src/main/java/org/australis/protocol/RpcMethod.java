package org.australis.protocol;

import org.australis.protocol.security.Permission;

/** The name and body types of a call, and the permission that the caller needs. */
public record RpcMethod<Q, R>(String name, Class<Q> requestType, Class<R> responseType, Permission permission) {
    /** A method that declares no permission is for nodes only. */
    public RpcMethod(String name, Class<Q> requestType, Class<R> responseType) {
        this(name, requestType, responseType, Permission.INTERNAL);
    }
}
