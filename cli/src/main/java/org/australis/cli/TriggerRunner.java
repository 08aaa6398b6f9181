package org.australis.cli;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.cli.PendingTriggers.State;
import org.australis.cli.PendingTriggers.Trigger;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** Runs the command of {@code subscribe --exec}. Commands run concurrently, so a slow one does not delay the next alert. */
final class TriggerRunner {
    private static final int MAX_PROCESS_COUNT = 16;
    private static final int NOT_EXECUTABLE_EXIT_CODE = 126;
    private static final int NOT_FOUND_EXIT_CODE = 127;

    /** A first word that names a program, and whose expansion runs no command. */
    private static final Pattern PROGRAM_WORD =
            Pattern.compile("\\s*((?:[\\p{L}\\w./~+$@:-]|'[^']*'|\"[^\"`(\\\\]*\")++)(?=$|[\\s;|&])(?!\\s*\\()");

    /**
     * Checks that the shell word $3 and its interpreter are executable, opens file $1, writes a line, and runs command $2 once it has read one.
     * If that exits with 126 or 127, it copies the input to file $4. Ctrl-C reaches the whole process group, so it is ignored.
     */
    private static final String LAUNCH_SCRIPT = """
            trap '' INT TERM
            check_program() {
                case $1 in
                    '') ;;
                    */*) [ -f "$1" ] && [ -x "$1" ] ;;
                    *) command -v -- "$1" >/dev/null ;;
                esac || { printf '%s: not found or not executable\\n' "$1" >&2; exit 127; }
            }
            check_command() {
                check_program "$1"
                path=$(command -v -- "$1")
                case $path in */*) ;; *) return ;; esac
                [ -r "$path" ] && [ "$(head -c 2 <"$path")" = '#!' ] || return
                IFS= read -r line <"$path"
                set -f
                set -- ${line#??}
                check_program "$1"
                case $1 in */env) shift ;; *) return ;; esac
                [ "$1" = -S ] && set -- "$2"
                case $* in -* | *[=\\"\\'\\$]*) return ;; esac
                if [ "$(uname)" = Linux ]; then check_program "$*"; else check_program "$1"; fi
            }
            eval "check_command $3"
            exec 3<"$1" 4<"$1"
            echo
            read -r _ || exit
            exec >&2
            (trap - TERM; exec /bin/sh -c "$2" <&3 3<&- 4<&-)
            status=$?
            case $status in 126 | 127)
                umask 077
                mkdir -p "${4%/*}" && cat <&4 >"$4.tmp" && sync "$4.tmp" && mv "$4.tmp" "$4" && sync "${4%/*}"
            esac
            exit $status
            """;

    private final String command;
    private final @Nullable Duration maxAge;
    private final PendingTriggers pendingTriggers;
    private final PrintWriter errors;
    private final Semaphore processPermits = new Semaphore(MAX_PROCESS_COUNT);
    private final AtomicInteger failureCount = new AtomicInteger();
    private volatile boolean hasUnstartableProgram;

    TriggerRunner(String command, @Nullable Duration maxAge, PendingTriggers pendingTriggers, PrintWriter errors) {
        this.command = command;
        this.maxAge = maxAge;
        this.pendingTriggers = pendingTriggers;
        this.errors = errors;
    }

    /** Starts the commands that an earlier run could not. {@code startPermit} is held during each start. */
    void startPendingCommands(Semaphore startPermit) throws IOException {
        for (Trigger trigger : pendingTriggers.listTriggers(State.STARTING)) {
            reportUnknownStart(trigger);
            pendingTriggers.deleteTrigger(trigger, State.STARTING);
        }
        for (Trigger trigger : pendingTriggers.listTriggers(State.PENDING)) {
            try (PreparedCommand prepared = prepareCommand(trigger)) {
                startPermit.acquireUninterruptibly();
                try {
                    pendingTriggers.beginStart(trigger);
                    if (checkAge(trigger)) {
                        prepared.startCommand();
                    }
                    pendingTriggers.deleteTrigger(trigger, State.STARTING);
                } finally {
                    startPermit.release();
                }
            }
        }
    }

    void reportUnknownStart(Trigger trigger) {
        errors.println("alert " + trigger.alertId()
                + ": the previous run ended while it started the --exec command, which may not have run and is not retried: "
                + trigger.json());
        errors.flush();
    }

    /** Returns whether {@code trigger} is within {@code --max-age}, and reports it otherwise. */
    boolean checkAge(Trigger trigger) {
        Instant time = trigger.time();
        if (maxAge == null || !time.plus(maxAge).isBefore(Instant.now())) {
            return true;
        }
        errors.println(
                "alert " + trigger.alertId() + ": --exec skipped, since its time " + time + " is older than --max-age");
        return false;
    }

    /**
     * Does everything that can fail before the command runs, so that a failure consumes no alert. The command will have
     * the JSON of {@code trigger} on its standard input, and its output goes to standard error. Blocks while too many commands run.
     */
    PreparedCommand prepareCommand(Trigger trigger) throws IOException {
        awaitPermits(1);
        if (hasUnstartableProgram) {
            // The next run lists the pending triggers once, so those of the running commands must be stored by then.
            awaitPermits(MAX_PROCESS_COUNT);
            throw AustralisException.invalid(
                    "alert " + trigger.alertId()
                            + " is left for the next run, since the --exec command could not start a program (exit code 126 or 127)");
        }
        // Unlike a pipe, a file is complete even if this process is killed right after the start.
        Path input = Files.createTempFile("australis-alert", ".json");
        try {
            Files.writeString(input, trigger.json() + "\n");
            Process process = new ProcessBuilder(
                            "/bin/sh",
                            "-c",
                            LAUNCH_SCRIPT,
                            "sh",
                            input.toString(),
                            command,
                            findProgramWord(),
                            pendingTriggers.resolveFile(trigger, State.PENDING).toString())
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            if (process.getInputStream().read() < 0) {
                throw new IOException(
                        "alert " + trigger.alertId() + ": the shell of the --exec command ended before it was ready");
            }
            return new PreparedCommand(trigger, process);
        } finally {
            Files.delete(input);
        }
    }

    /** Returns the command's first word, or "" if it names no program or the command may have a fallback for it. */
    private String findProgramWord() {
        Matcher matcher = PROGRAM_WORD.matcher(command);
        return matcher.lookingAt() && !command.contains("||") ? matcher.group(1) : "";
    }

    /** A shell that waits for {@link #startCommand}. Closing it before that ends the shell without running the command. */
    final class PreparedCommand implements Closeable {
        private final Trigger trigger;
        private final Process process;

        private PreparedCommand(Trigger trigger, Process process) {
            this.trigger = trigger;
            this.process = process;
        }

        boolean checkAge() {
            return TriggerRunner.this.checkAge(trigger);
        }

        void startCommand() throws IOException {
            process.getOutputStream().write('\n');
            process.getOutputStream().flush();
            processPermits.acquireUninterruptibly();
            var _ = process.onExit().thenRun(() -> recordExit(trigger, process.exitValue()));
        }

        @Override
        public void close() throws IOException {
            process.getOutputStream().close();
        }
    }

    /** Waits for the running commands, and throws if any command has failed. */
    void awaitCompletion() {
        awaitPermits(MAX_PROCESS_COUNT);
        if (failureCount.get() > 0) {
            throw new AustralisException(
                    AustralisException.Code.INTERNAL,
                    "the --exec command failed for " + failureCount + " of the alerts");
        }
    }

    private void recordExit(Trigger trigger, int exitCode) {
        boolean isPending = exitCode == NOT_EXECUTABLE_EXIT_CODE || exitCode == NOT_FOUND_EXIT_CODE;
        if (isPending) {
            hasUnstartableProgram = true;
        }
        if (exitCode != 0) {
            failureCount.incrementAndGet();
            errors.println("alert " + trigger.alertId() + ": the --exec command exited with " + exitCode
                    + (isPending ? " and is left for the next run" : " and is not retried"));
        }
        processPermits.release();
    }

    private void awaitPermits(int count) {
        processPermits.acquireUninterruptibly(count);
        processPermits.release(count);
    }
}
