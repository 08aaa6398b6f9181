package org.australis.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import org.australis.client.AustralisClient;
import org.australis.client.Subscriber;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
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
            description = "The first result time. Default: the start of the retained record.")
    long from = Timestamps.BEGINNING;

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

    private FeedState reportedState = FeedState.STABLE;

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
        if (from >= until) {
            throw new ParameterException(spec.commandLine(), "--until must be after --from");
        }
        PrintWriter output = spec.commandLine().getOut();
        try (AustralisClient client = cluster.connect("client");
                Subscriber subscriber = client.subscribe(query, from)) {
            // Closing the client on Ctrl-C deletes its temporary files.
            Runtime.getRuntime().addShutdownHook(new Thread(client::close));
            EventPrinter printer = format == Format.CSV
                    ? new CsvEventPrinter(output, subscriber::getQuery, stableOnly)
                    : createJsonPrinter(output, subscriber);
            while (subscriber.hasNext()) {
                QueryEvent event = subscriber.next();
                handleEvent(event, printer);
                if (output.checkError()) {
                    throw new AustralisException(
                            AustralisException.Code.UNAVAILABLE, "cannot write to standard output");
                }
                if (event instanceof QueryEvent.Stable stable && stable.to() >= until) {
                    break;
                }
            }
        }
        return 0;
    }

    /** Returns the part of an event before {@code until}, or null if there is none. */
    static @Nullable QueryEvent clipEvent(QueryEvent event, long until) {
        return switch (event) {
            case QueryEvent.Stable(long start, long end, Batch rows)
            when start < until -> new QueryEvent.Stable(start, Math.min(end, until), rows.slice(start, until));
            case QueryEvent.Tentative(long start, long end, Batch rows, List<MissingInput> missing)
            when start < until ->
                new QueryEvent.Tentative(start, Math.min(end, until), rows.slice(start, until), missing);
            case QueryEvent.Undo(long start, long end)
            when start < until -> new QueryEvent.Undo(start, Math.min(end, until));
            case QueryEvent.Status _ -> event;
            default -> null;
        };
    }

    private void handleEvent(QueryEvent event, EventPrinter printer) throws IOException {
        if (event instanceof QueryEvent.Status status && (stableOnly || format == Format.CSV)) {
            reportState(status);
            return;
        }
        QueryEvent clipped = clipEvent(event, until);
        if (clipped != null && (!stableOnly || clipped instanceof QueryEvent.Stable)) {
            printer.printEvent(clipped);
        }
    }

    /** Where standard output has no status events, standard error tells why it is silent. */
    private void reportState(QueryEvent.Status status) {
        if (status.state() != reportedState) {
            reportedState = status.state();
            String reason = status.missing().isEmpty() ? "" : ": " + StatusPrinter.describeMissing(status.missing());
            spec.commandLine().getErr().println(query + " is " + StatusPrinter.formatEnum(status.state()) + reason);
        }
    }

    private static EventPrinter createJsonPrinter(PrintWriter output, Subscriber subscriber) throws IOException {
        JsonGenerator generator = Json.MAPPER.createGenerator(output);
        EventJsonWriter writer = new EventJsonWriter(generator, subscriber::getQuery);
        return event -> {
            writer.writeEvent(event);
            generator.writeRaw('\n');
            generator.flush();
        };
    }
}
