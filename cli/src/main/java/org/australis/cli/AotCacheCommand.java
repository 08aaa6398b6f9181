package org.australis.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.australis.lab.cluster.AotCache;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Creates the {@link AotCache} of this installation. */
@Command(name = "aot-cache", description = "Create the JVM cache that makes this installation's nodes start faster.")
final class AotCacheCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        spec.commandLine().getOut().println(AotCache.createCache());
        return 0;
    }
}
