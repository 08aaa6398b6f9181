package org.australis.cli;

import picocli.CommandLine.Command;

/** {@code australis bench}. */
@Command(
        name = "bench",
        hidden = true,
        description = "Run a benchmark.",
        footer = "%nIn a checkout, './australis bench peers' compares Australis with other engines.",
        subcommands = {
            BenchSkyWatchCommand.class,
            BenchOracleCommand.class,
            BenchFaultsCommand.class,
            BenchSelectCommand.class,
            BenchHistoryCommand.class,
            BenchDurabilityCommand.class
        })
final class BenchCommand {}
