package org.australis.lab.history;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import org.australis.core.config.ClusterConfig;
import org.australis.lab.cluster.LocalCluster;

/** Requests to the nodes' HTTP API. They bypass the WAN emulator, so the caller is in the node's region. */
record HttpApi(HttpClient client, String token) implements AutoCloseable {
    static HttpApi create(LocalCluster cluster) {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (cluster.getConfig().usesTls()) {
            builder.sslContext(cluster.getDirectory().getCredentials().createHttpClientContext());
        }
        return new HttpApi(builder.build(), cluster.getDirectory().readToken());
    }

    HttpRequest.Builder createRequest(ClusterConfig.Node node, String path) {
        return HttpRequest.newBuilder(URI.create(node.url() + path))
                .header("Authorization", "Bearer " + token)
                .timeout(Duration.ofNanos(TimingChecker.HTTP_TIMEOUT));
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
