package org.australis.benchmarks.flink;

import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.Table;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.bridge.java.StreamStatementSet;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.functions.ScalarFunction;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.utils.LogicalTypeParser;
import org.australis.benchmarks.workload.LocalReference;
import org.australis.benchmarks.workload.Workload;
import org.australis.core.schema.TableDefinition;
import org.australis.engine.expression.function.Astronomy;
import org.australis.sql.statement.Statement;

/** Runs the SQL of a workload, unchanged, as one statement set, so that Flink can share common parts of the queries. */
public final class FlinkJob {
    private static final String LOOPBACK = "127.0.0.1";

    /** Everything that differs from Flink's defaults. journal/peer-comparison.md has the alternatives that were slower. */
    public static final Map<String, String> SETTINGS = Map.ofEntries(
            Map.entry("parallelism.default", "1"),
            Map.entry("pipeline.object-reuse", "true"),
            Map.entry("state.backend.type", "hashmap"),
            Map.entry("table.optimizer.agg-phase-strategy", "AUTO"),
            Map.entry("table.local-time-zone", "UTC"),
            Map.entry("taskmanager.memory.managed.size", "2g"),
            Map.entry("taskmanager.memory.network.min", "256m"),
            Map.entry("taskmanager.memory.network.max", "256m"),
            Map.entry("jobmanager.rpc.address", LOOPBACK),
            Map.entry("jobmanager.bind-host", LOOPBACK),
            Map.entry("taskmanager.host", LOOPBACK),
            Map.entry("taskmanager.bind-host", LOOPBACK),
            Map.entry("rest.address", LOOPBACK),
            Map.entry("rest.bind-address", LOOPBACK),
            Map.entry("rest.bind-port", "0"));

    final StreamExecutionEnvironment environment =
            StreamExecutionEnvironment.createLocalEnvironment(Configuration.fromMap(SETTINGS));
    private final StreamTableEnvironment tables = StreamTableEnvironment.create(environment);

    /** The one function of the Sky Watch queries that Flink lacks. */
    public static final class AngularSeparation extends ScalarFunction {
        private static final long serialVersionUID = 1;

        public double eval(double ra1, double declination1, double ra2, double declination2) {
            return Astronomy.computeSeparation(ra1, declination1, ra2, declination2);
        }
    }

    static TypeInformation<RowData> describeRows(TableDefinition table) {
        String type = table.schema().fields().stream()
                .map(field -> "`" + field.name() + "` " + field.type() + " NOT NULL")
                .collect(Collectors.joining(", ", "ROW<", ">"));
        return InternalTypeInfo.of(LogicalTypeParser.parse(
                type.replace("VARCHAR", "STRING").replace("TIMESTAMP(6)", "TIMESTAMP(3)"),
                FlinkJob.class.getClassLoader()));
    }

    /** Adds a table whose stream has watermarks for the column {@code ts}. */
    void addTable(String name, DataStream<RowData> rows) {
        tables.createTemporaryView(
                name,
                rows,
                Schema.newBuilder().watermark("ts", "SOURCE_WATERMARK()").build());
    }

    /** Runs the queries until the input ends. {@code sinks} gets each query's index and column types. */
    void runQueries(Workload workload, BiFunction<Integer, List<LogicalType>, Consumer<RowData>> sinks)
            throws Exception {
        tables.createTemporarySystemFunction("angular_separation", AngularSeparation.class);
        for (Statement.CreateView view : workload.listStatements(Statement.CreateView.class)) {
            tables.createTemporaryView(
                    view.name(), tables.sqlQuery(view.select().text()));
        }
        StreamStatementSet inserts = tables.createStatementSet();
        List<Statement.CreateQuery> queries = workload.listQueries();
        for (int index = 0; index < queries.size(); index++) {
            Table result = tables.sqlQuery(queries.get(index).select().text());
            List<LogicalType> types = result.getResolvedSchema()
                    .toPhysicalRowDataType()
                    .getLogicalType()
                    .getChildren();
            String sinkId =
                    LocalReference.registerTarget(sinks.apply(index, types)).id();
            inserts.addInsert(
                    TableDescriptor.forConnector(ConsumerSinkFactory.IDENTIFIER)
                            .option(ConsumerSinkFactory.REFERENCE, sinkId)
                            .build(),
                    result);
        }
        inserts.attachAsDataStream();
        environment.execute(workload.name());
    }
}
