package org.australis.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.australis.client.AustralisClient;
import org.australis.client.Subscriber;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.lifecycle.AlertOptions;
import org.australis.client.lifecycle.AlertSubscriber;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.RecordCursor;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.feed.FeedState;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints a query's events. */
@Command(name = "subscribe", description = "Print a query's events until its output ends. Resumes across failures.")
final class SubscribeCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    ClientOptions cluster = new ClientOptions();

    @Parameters(paramLabel = "QUERY", description = "The query's name.")
    String query = "";

    @Option(
            names = "--from",
            paramLabel = "TS",
            converter = TimestampConverter.class,
            description =
                    "The first result time, or beginning. Default: the start of the retained record or, with --exec, its frontier.")
    @Nullable
    Long from;

    @Option(
            names = "--until",
            paramLabel = "TS",
            converter = TimestampConverter.class,
            description = "Print only result times before TS, and exit when they are stable.")
    long until = Timestamps.END;

    @Option(names = "--stable-only", description = "Print only stable events.")
    boolean stableOnly;

    @Option(names = "--format", paramLabel = "FORMAT", description = "jsonl (the default) or csv.")
    Format format = Format.JSONL;

    @Mixin
    ChangeOptions changeOptions = new ChangeOptions();

    private String reportedState = StatusPrinter.formatEnum(FeedState.STABLE);

    enum Format {
        JSONL,
        CSV
    }

    /** Writes one event to standard output. */
    interface EventPrinter {
        void printEvent(QueryEvent event) throws IOException;
    }

    @Override
    public Integer call() throws IOException {
        if (Objects.requireNonNullElse(from, Timestamps.BEGINNING) >= until) {
            throw new ParameterException(spec.commandLine(), "--until must be after --from");
        }
        if (changeOptions.isEnabled() && stableOnly) {
            throw new ParameterException(
                    spec.commandLine(), "--stable-only cannot be combined with --changes, --state or --exec");
        }
        if (changeOptions.maxAge != null && changeOptions.command == null) {
            throw new ParameterException(spec.commandLine(), "--max-age requires --exec");
        }
        PrintWriter output = spec.commandLine().getOut();
        try (AustralisClient client = cluster.connect("client")) {
            // Closing the client on Ctrl-C deletes its temporary files.
            Runtime.getRuntime().addShutdownHook(new Thread(client::close));
            if (changeOptions.isEnabled()) {
                printChanges(client, output);
            } else {
                printEvents(client, output);
            }
        }
        return 0;
    }

    private void printEvents(AustralisClient client, PrintWriter output) throws IOException {
        try (Subscriber subscriber = client.subscribe(
                query,
                new RecordCursor(
                        RecordCursor.ANY_QUERY, Objects.requireNonNullElse(from, Timestamps.BEGINNING), until))) {
            EventPrinter printer = format == Format.CSV
                    ? new CsvEventPrinter(output, subscriber::getQuery, stableOnly)
                    : createJsonPrinter(output, subscriber::getQuery);
            while (subscriber.hasNext()) {
                QueryEvent event = subscriber.next();
                handleEvent(event, printer);
                flushOutput(output);
                if (event instanceof QueryEvent.Stable stable && stable.to() >= until) {
                    break;
                }
            }
        }
    }

    private void printChanges(AustralisClient client, PrintWriter output) throws IOException {
        AlertOptions options = changeOptions.createAlertOptions(
                client, cluster.path, query, from, until, spec.commandLine().getErr());
        TriggerRunner triggers = changeOptions.command == null
                ? null
                : new TriggerRunner(
                        changeOptions.command,
                        changeOptions.maxAge,
                        new PendingTriggers(Objects.requireNonNull(options.stateFile())),
                        spec.commandLine().getErr());
        try (AlertSubscriber subscriber = new AlertSubscriber(client, query, options, this::reportState)) {
            CsvEventPrinter csvPrinter = new CsvEventPrinter(output, subscriber::getQuery, false);
            ChangeDispatcher.ChangePrinter printer = changes -> {
                changeOptions.timing.reportUnboundedDelay(
                        subscriber.getQuery(), spec.commandLine().getErr());
                if (format == Format.CSV) {
                    csvPrinter.printChanges(changes);
                } else {
                    changes.forEach(
                            change -> output.write(EventJsonWriter.formatChange(subscriber.getQuery(), change) + "\n"));
                }
                flushOutput(output);
            };
            new ChangeDispatcher(subscriber, printer, triggers).dispatchAll();
        }
    }

    private static void flushOutput(PrintWriter output) {
        if (output.checkError()) {
            throw new AustralisException(AustralisException.Code.UNAVAILABLE, "cannot write to standard output");
        }
    }

    private void handleEvent(QueryEvent event, EventPrinter printer) throws IOException {
        if (event instanceof QueryEvent.Status status && (stableOnly || format == Format.CSV)) {
            reportState(status);
            return;
        }
        QueryEvent clipped = event.clipAt(until);
        if (clipped != null && (!stableOnly || clipped instanceof QueryEvent.Stable)) {
            printer.printEvent(clipped);
        }
    }

    /** Where standard output has no status events, standard error tells why it is silent. */
    private void reportState(QueryEvent.Status status) {
        String state = StatusPrinter.formatEnum(status.state()) + (status.fallback() ? ", from a fallback head" : "");
        if (!state.equals(reportedState)) {
            reportedState = state;
            String reason = status.missing().isEmpty() ? "" : ": " + StatusPrinter.describeMissing(status.missing());
            spec.commandLine().getErr().println(query + " is " + state + reason);
        }
    }

    private static EventPrinter createJsonPrinter(PrintWriter output, Supplier<QueryDescription> description)
            throws IOException {
        JsonGenerator generator = Json.MAPPER.createGenerator(output);
        EventJsonWriter writer = new EventJsonWriter(generator, description);
        return event -> {
            writer.writeEvent(event);
            generator.writeRaw('\n');
            generator.flush();
        };
    }
}
