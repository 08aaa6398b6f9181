package org.australis.server.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.australis.core.AustralisException;
import org.australis.server.http.HttpExchange;

/** Serves the static files of the web console. They hold no data of the cluster, so they need no token. */
final class ConsoleFiles {
    static final String PATH_PATTERN = "/(|[a-z-]+\\.js|[a-z-]+\\.css)";

    private ConsoleFiles() {}

    static void sendFile(HttpExchange exchange, String requestedName) {
        String name = requestedName.isEmpty() ? "index.html" : requestedName;
        String subtype = name.endsWith(".js") ? "javascript" : name.substring(name.indexOf('.') + 1);
        try (InputStream content = ConsoleFiles.class.getResourceAsStream("/console/" + name)) {
            if (content == null) {
                throw new AustralisException(AustralisException.Code.NOT_FOUND, "the console has no file " + name);
            }
            exchange.respond("text/" + subtype + "; charset=utf-8", content.readAllBytes());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
