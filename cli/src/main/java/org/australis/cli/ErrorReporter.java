package org.australis.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.australis.core.AustralisException;
import picocli.CommandLine;

/** Prints the exception of a command as one message. {@code AUSTRALIS_DEBUG} adds the stack trace. */
public final class ErrorReporter implements CommandLine.IExecutionExceptionHandler {
    @Override
    public int handleExecutionException(Exception exception, CommandLine command, CommandLine.ParseResult arguments) {
        command.getOut().flush();
        command.getErr().println("error: " + describeError(exception));
        if (System.getenv("AUSTRALIS_DEBUG") != null) {
            exception.printStackTrace(command.getErr());
        }
        command.getErr().flush();
        return CommandLine.ExitCode.SOFTWARE;
    }

    private static String describeError(Throwable error) {
        Throwable cause = error.getCause();
        if (cause != null && (error instanceof CompletionException || error instanceof ExecutionException)) {
            return describeError(cause);
        }
        if (cause != null && error instanceof UncheckedIOException) {
            boolean hasOwnMessage = !cause.toString().equals(error.getMessage());
            return (hasOwnMessage ? error.getMessage() + ": " : "") + describeError(cause);
        }
        return switch (error) {
            case AustralisException _ -> String.valueOf(error.getMessage());
            case NoSuchFileException _ -> error.getMessage() + ": no such file or directory";
            case AccessDeniedException _ -> error.getMessage() + ": permission denied";
            case KafkaException _ ->
                "Kafka: "
                        + Stream.iterate(error, Objects::nonNull, Throwable::getCause)
                                .map(Throwable::getMessage)
                                .filter(Objects::nonNull)
                                .collect(Collectors.joining(": "));
            case IOException _ -> error.toString();
            default -> error + " (set AUSTRALIS_DEBUG=1 for the stack trace)";
        };
    }
}
