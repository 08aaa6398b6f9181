package org.australis.benchmarks.jet;

import com.hazelcast.config.Config;
import com.hazelcast.config.JoinConfig;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import org.australis.benchmarks.workload.InputReplay;
import org.australis.benchmarks.workload.ResultDigest;
import org.australis.benchmarks.workload.Workload;

/** Runs one query as a job with one cooperative thread and no snapshots. */
public final class JetRunner {
    private static final String LOOPBACK = "127.0.0.1";

    private JetRunner() {}

    public static void runWorkload(Workload workload, InputReplay input, ResultDigest digest) {
        ProcessorChain chain = new ProcessorChain(input, digest);
        if (workload.variants().isEmpty()) {
            NexmarkQueries.addQuery(chain, workload.name());
        } else {
            DetectionQueries.addQuery(chain, workload.variants().getFirst());
        }
        HazelcastInstance member = Hazelcast.newHazelcastInstance(createConfig());
        try {
            member.getJet().newJob(chain.dag).join();
        } finally {
            member.getLifecycleService().terminate();
        }
    }

    /** The member listens on loopback, and neither reports usage nor looks for other members. */
    private static Config createConfig() {
        Config config = new Config()
                .setProperty("hazelcast.phone.home.enabled", "false")
                .setProperty("hazelcast.socket.bind.any", "false")
                .setProperty("hazelcast.local.localAddress", LOOPBACK)
                .setProperty("hazelcast.logging.type", "slf4j");
        config.getNetworkConfig().setPort(0).getInterfaces().setEnabled(true).addInterface(LOOPBACK);
        JoinConfig join = config.getNetworkConfig().getJoin();
        join.getMulticastConfig().setEnabled(false);
        join.getAutoDetectionConfig().setEnabled(false);
        join.getTcpIpConfig().setEnabled(false);
        config.getMetricsConfig().setEnabled(false);
        config.getJetConfig().setEnabled(true).setCooperativeThreadCount(1);
        return config;
    }
}
