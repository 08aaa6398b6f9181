package org.australis.server.http;

import org.australis.protocol.security.Permission;

/** Serves the requests of an {@link HttpServer}. */
public interface HttpHandler {
    /** May block. An {@code AustralisException} becomes the response. */
    void handleRequest(HttpExchange exchange);

    /** Returns what a request for {@code rawPath} requires. The server checks it before it reads the body. */
    Permission getPermission(String rawPath);
}
