package org.australis.server.select;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.wire.WireReader;
import org.australis.protocol.admin.SelectMessage;
import org.australis.protocol.security.Principal;
import org.australis.runtime.ProcessEnvironment;
import org.australis.sql.statement.ScriptPart;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.jspecify.annotations.Nullable;

/** Serves one session of the binary protocol's service SELECT, on the event loop. */
public final class SelectSession implements SessionHandler {
    private final ProcessEnvironment process;
    private final SelectService selects;
    private final Session session;
    private @Nullable SelectCursor cursor;
    private boolean isStarted;
    private boolean isReading;
    private long creditCount;

    public SelectSession(ProcessEnvironment process, SelectService selects, Session session) {
        this.process = process;
        this.selects = selects;
        this.session = session;
    }

    @Override
    public void onMessage(Session sender, WireReader message) {
        switch (SelectMessage.read(message)) {
            case SelectMessage.Start start
            when !isStarted -> {
                isStarted = true;
                Principal principal = session.getPrincipal();
                continueOnLoop(
                        CompletableFuture.supplyAsync(
                                () -> prepareSelect(principal, start.sql()), Thread::startVirtualThread),
                        this::openCursor);
            }
            case SelectMessage.Credit _ -> {
                creditCount++;
                readNextBatch();
            }
            default -> throw message.createError("expected one Start, and then Credit");
        }
    }

    @Override
    public void onClose(Session closed) {
        if (cursor != null) {
            cursor.close();
        }
    }

    private SelectService.PreparedSelect prepareSelect(Principal principal, String sql) {
        List<ScriptPart> parts = ScriptPart.splitScript(sql);
        if (parts.size() != 1 || !parts.getFirst().isSelect()) {
            throw AustralisException.invalid("expected one SELECT or DESCRIBE; call executeSql for other statements");
        }
        return selects.prepareSelect(principal, parts.getFirst().text(), List.of());
    }

    private void openCursor(SelectService.PreparedSelect select) {
        try {
            cursor = select.openCursor();
            session.send(new SelectMessage.Columns(select.schema())::write);
            readNextBatch();
        } catch (AustralisException error) {
            sendFailure(error);
        }
    }

    private void readNextBatch() {
        SelectCursor current = cursor;
        if (current == null || isReading || creditCount == 0 || !session.isWritable()) {
            return;
        }
        isReading = true;
        creditCount--;
        continueOnLoop(current.readBatch(), rows -> {
            session.send(
                    (rows.isEmpty() ? new SelectMessage.End(current.getMessage()) : new SelectMessage.Rows(rows))
                            ::write);
            isReading = rows.isEmpty();
            readNextBatch();
        });
    }

    @Override
    public void onWritable(Session writable) {
        readNextBatch();
    }

    private <T> void continueOnLoop(CompletableFuture<T> future, Consumer<T> continuation) {
        Futures.addCallbacks(
                future,
                value -> process.execute(() -> {
                    if (session.isOpen()) {
                        continuation.accept(value);
                    }
                }),
                error -> process.execute(() -> sendFailure(error)));
    }

    private void sendFailure(AustralisException error) {
        session.send(new SelectMessage.Failure(error.code(), String.valueOf(error.getMessage()))::write);
    }
}
