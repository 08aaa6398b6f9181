package org.australis.cli;

import picocli.CommandLine.Command;

/** {@code australis bench}. */
@Command(
        name = "bench",
        description = "Run a benchmark.",
        subcommands = {BenchSkyWatchCommand.class, BenchOracleCommand.class, BenchFaultsCommand.class})
final class BenchCommand {}
