package org.australis.lab.skywatch.run;

import java.io.IOException;
import java.util.List;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.wan.WanCommand;

/** Cuts and heals the emulated network. */
final class NetworkFaults {

    private NetworkFaults() {}

    /** Applies the scenario's outage, and returns after healing it. */
    static Outage runOutage(LocalCluster cluster, RunOptions options, WallClock clock, RunListener listener)
            throws IOException {
        int regionCount = options.cluster().regionCount();
        List<List<Integer>> components = options.scenario().listComponents(regionCount);
        List<List<String>> groups = components.stream()
                .map(component -> component.stream()
                        .map(LocalClusterOptions::formatRegionName)
                        .toList())
                .toList();
        boolean disconnectsSources = options.scenario().disconnectsSources();

        long cutStart = clock.getTime();
        cluster.sendWanCommand(
                disconnectsSources ? new WanCommand.DisconnectSources() : new WanCommand.Split(groups, false));
        long cutEnd = clock.getTime();
        listener.onProgress(disconnectsSources ? "disconnected every source" : "split the network into " + groups);

        clock.sleepUntil(cutEnd + options.faultDuration().toNanos());
        long healStart = clock.getTime();
        cluster.sendWanCommand(new WanCommand.Heal());
        long healEnd = clock.getTime();
        listener.onProgress("healed the network");

        return options.createOutage(cutStart, cutEnd, healStart, healEnd);
    }
}
