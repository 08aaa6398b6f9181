package org.australis.lab.cluster;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import org.australis.core.config.ClusterConfig;
import org.australis.runtime.ClusterDirectory;

/** Requests to the nodes' HTTP API. They bypass the WAN emulator, so the caller is in the node's region. */
public record HttpApi(HttpClient client, String token, Duration timeout) implements AutoCloseable {
    public static HttpApi create(ClusterDirectory directory, Duration timeout) {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (directory.readConfig().usesTls()) {
            builder.sslContext(directory.getCredentials().createHttpClientContext());
        }
        return new HttpApi(builder.build(), directory.readToken(), timeout);
    }

    public HttpRequest.Builder createRequest(ClusterConfig.Node node, String path) {
        return HttpRequest.newBuilder(URI.create(node.url() + path))
                .header("Authorization", "Bearer " + token)
                .timeout(timeout);
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
