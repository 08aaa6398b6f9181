package org.australis.cli;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.security.SecretFiles;
import org.jspecify.annotations.Nullable;

/**
 * The result of a call that needs a voter's {@code restore.token} during a hold.
 *
 * @param voter the one whose token the call has used, or null if the command's own token was enough
 */
record HeldClusterCall<T>(T result, @Nullable String voter) {
    private static final Duration ISSUE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_PERIOD = Duration.ofMillis(100);

    /** If a hold refuses the command's token, repeats {@code call} with that of a voter whose data is in the cluster directory. */
    static <T> HeldClusterCall<T> runCall(ClientOptions cluster, Function<AustralisClient, T> call) {
        AustralisException refusal;
        try (AustralisClient client = cluster.connect("client")) {
            try {
                return new HeldClusterCall<>(call.apply(client), null);
            } catch (AustralisException exception) {
                if (exception.code() != AustralisException.Code.FORBIDDEN
                        || client.getStatus("").restoreHold().isEmpty()) {
                    throw exception;
                }
                refusal = exception;
            }
        }
        ClusterDirectory directory = cluster.getDirectory();
        List<String> voters = directory.readConfig().catalogVoters().stream()
                .filter(voter -> Files.isDirectory(directory.getDataDirectory(voter)))
                .toList();
        long startNanos = System.nanoTime();
        while (!voters.isEmpty() && System.nanoTime() - startNanos < ISSUE_TIMEOUT.toNanos()) {
            for (String voter : voters) {
                if (Files.isReadable(directory.getRestoreTokenFile(voter))) {
                    try (AustralisClient client =
                            cluster.connect("client", SecretFiles.readSecret(directory.getRestoreTokenFile(voter)))) {
                        return new HeldClusterCall<>(call.apply(client), voter);
                    } catch (AustralisException exception) {
                        // A voter that has not started can have the file of an earlier restore.
                        if (exception.code() != AustralisException.Code.UNAUTHORIZED) {
                            throw exception;
                        }
                    }
                }
            }
            LockSupport.parkNanos(POLL_PERIOD.toNanos());
        }
        throw refusal;
    }
}
