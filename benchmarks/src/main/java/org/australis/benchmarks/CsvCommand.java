package org.australis.benchmarks;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.benchmarks.workload.DetectionInput;
import org.australis.benchmarks.workload.InputReplay;
import org.australis.benchmarks.workload.Spread;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.traffic.TrafficSchemas;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.StatementParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code australis bench peers csv}. */
@Command(name = "csv", description = "Compare the CPU time in which the reader of ingest and DuckDB parse a CSV file.")
final class CsvCommand implements Callable<Integer> {
    private static final int TICK_COUNT = 100;
    private static final int WARM_UP_COUNT = 3;
    private static final int REPEAT_COUNT = 5;

    private final TableDefinition table = MemoryCatalog.fromStatements(
                    StatementParser.parseScript(SkyWatchWorkload.formatSchemaSql(null)))
            .listTables()
            .getFirst();

    @Option(names = "--all-digits", description = "Write doubles with up to 17 digits. Default: 5 decimal places.")
    boolean writesAllDigits;

    @Mixin
    CommonOptions options = new CommonOptions();

    private record Report(
            long seed,
            long fileBytes,
            Spread australisRowsPerCpuSecond,
            Spread duckdbRowsPerCpuSecond,
            double duckdbRatio) {}

    private record Totals(long rowCount, long cellSum, double maxSnr) {}

    @Override
    public Integer call() throws Exception {
        Path file = Files.createTempFile("australis-", ".csv");
        Properties settings = new Properties();
        settings.putAll(
                Map.of("threads", "1", "autoinstall_known_extensions", "false", "autoload_known_extensions", "false"));
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", settings)) {
            Totals expected = writeFile(file);
            double[] australisRates = new double[WARM_UP_COUNT + REPEAT_COUNT];
            double[] duckDbRates = new double[australisRates.length];
            for (int index = 0; index < australisRates.length; index++) {
                australisRates[index] = measureReader(() -> readWithAustralis(file), expected);
                duckDbRates[index] = measureReader(() -> readWithDuckDb(connection, file), expected);
            }
            Spread australis =
                    Spread.summarizeValues(Arrays.stream(australisRates).skip(WARM_UP_COUNT));
            Spread duckDb = Spread.summarizeValues(Arrays.stream(duckDbRates).skip(WARM_UP_COUNT));
            Report report =
                    new Report(options.seed, Files.size(file), australis, duckDb, australis.median() / duckDb.median());
            System.out.printf(
                    Locale.ROOT,
                    "%,d rows, %,d bytes. M rows/CPU-s: Australis %s, DuckDB %s. Ratio %.2f.%n",
                    expected.rowCount(),
                    report.fileBytes(),
                    australis.formatMillions(),
                    duckDb.formatMillions(),
                    report.duckdbRatio());
            options.writeReport(report);
            return 0;
        } finally {
            Files.delete(file);
        }
    }

    private static double measureReader(Callable<Totals> reader, Totals expected) throws Exception {
        long startNanos = InputReplay.readProcessCpuNanos();
        Totals actual = reader.call();
        long cpuNanos = InputReplay.readProcessCpuNanos() - startNanos;
        if (!actual.equals(expected)) {
            throw new IllegalStateException("a reader found " + actual + "; expected " + expected);
        }
        return (double) actual.rowCount() * Timestamps.SECOND / (double) cpuNanos;
    }

    private Totals writeFile(Path file) throws IOException {
        Batch rows = RowOrder.sort(
                DetectionInput.createTraffic(options.seed, DetectionInput.RATE).generateAllDetections(0, TICK_COUNT));
        for (Column column : rows.columns()) {
            if (column instanceof Column.Doubles doubles && !writesAllDigits) {
                Arrays.setAll(doubles.values(), row -> Math.rint(doubles.values()[row] * 1e5) / 1e5);
            }
        }
        Schema schema = table.schema();
        try (Writer writer = Files.newBufferedWriter(file)) {
            writer.write(schema.fields().stream().map(Field::name).collect(Collectors.joining(",", "", "\n")));
            for (int row = 0; row < rows.rowCount(); row++) {
                for (int column = 0; column < schema.size(); column++) {
                    writer.append(Values.formatText(rows.getColumn(column), row, schema.getType(column)))
                            .append(column + 1 < schema.size() ? ',' : '\n');
                }
            }
        }
        return addRows(new Totals(0, 0, 0), rows);
    }

    private Totals readWithAustralis(Path file) throws InterruptedException {
        Totals totals = new Totals(0, 0, 0);
        List<StreamDescription> streams = IntStream.range(0, DetectionInput.STREAM_COUNT)
                .mapToObj(id -> new StreamDescription(
                        String.valueOf(id),
                        String.valueOf(id / SkyWatchTraffic.BEAMS_PER_SITE),
                        "",
                        Timestamps.BEGINNING))
                .toList();
        StreamAssigner assigner = new StreamAssigner(table, streams, null, "is unknown");
        try (InputReader reader = new InputReader(
                table, InputLayout.fromOptions(table, Map.of()), List.of(Input.fromFile(file)), _ -> assigner)) {
            for (RowChunk chunk; (chunk = reader.pollChunk(Long.MAX_VALUE)) != null; ) {
                totals = addRows(totals, chunk.getRows());
            }
        }
        return totals;
    }

    /** Aggregates every column, because DuckDB converts only the columns that a query reads. */
    private Totals readWithDuckDb(Connection connection, Path file) throws SQLException {
        String columns = table.schema().fields().stream()
                .map(field -> field.name() + ": '" + field.type() + "'")
                .collect(Collectors.joining(", "));
        try (PreparedStatement statement = connection.prepareStatement(
                "SELECT COUNT(*), SUM(sky_cell)::BIGINT, MAX(snr), MAX(COLUMNS(* EXCLUDE (sky_cell, snr)))"
                        + " FROM read_csv(?, header = true, auto_detect = false, columns = {" + columns + "})")) {
            statement.setString(1, file.toString());
            try (ResultSet result = statement.executeQuery()) {
                result.next();
                return new Totals(result.getLong(1), result.getLong(2), result.getDouble(3));
            }
        }
    }

    private static Totals addRows(Totals totals, Batch rows) {
        int[] cells = rows.getInts(TrafficSchemas.DETECTIONS.indexOf("sky_cell"));
        double[] snrs = rows.getDoubles(TrafficSchemas.DETECTIONS.indexOf("snr"));
        long cellSum = totals.cellSum();
        double maxSnr = totals.maxSnr();
        for (int row = 0; row < rows.rowCount(); row++) {
            cellSum += cells[row];
            maxSnr = Math.max(maxSnr, snrs[row]);
        }
        return new Totals(totals.rowCount() + rows.rowCount(), cellSum, maxSnr);
    }
}
