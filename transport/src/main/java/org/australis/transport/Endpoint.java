package org.australis.transport;

import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Capacities;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Storage;
import org.australis.core.io.Timeouts;
import org.australis.transport.rpc.Rpc;
import org.australis.transport.session.Messenger;

/** A node or client of a cluster, with the services that its components share. All use one event loop. */
public record Endpoint(
        String name,
        String region,
        ClusterConfig config,
        Environment environment,
        Messenger messenger,
        Rpc rpc,
        Authenticator authenticator) {
    public Scheduler scheduler() {
        return environment.scheduler();
    }

    public Storage storage() {
        return environment.storage();
    }

    public Capacities capacities() {
        return environment.capacities();
    }

    public HeapBudget heap() {
        return environment.heap();
    }

    public Timeouts timeouts() {
        return environment.timeouts();
    }

    public long monotonicNanos() {
        return environment.clock().monotonicNanos();
    }
}
