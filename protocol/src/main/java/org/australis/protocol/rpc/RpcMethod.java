package org.australis.protocol.rpc;

/** The name and body types of a call. */
public record RpcMethod<Q, R>(String name, Class<Q> requestType, Class<R> responseType) {}
