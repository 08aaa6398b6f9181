package org.australis.connectors.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.TableDefinition;
import org.jspecify.annotations.Nullable;

/** Reads inputs of one table in the background, and returns their rows in input order. One thread may call it. */
public final class InputReader implements AutoCloseable {
    private static final int MAX_QUEUED_CHUNK_COUNT =
            Math.min(16, 2 * Runtime.getRuntime().availableProcessors());

    /** An empty value marks the end. */
    private final BlockingQueue<CompletableFuture<Optional<RowChunk>>> chunks =
            new ArrayBlockingQueue<>(MAX_QUEUED_CHUNK_COUNT);

    private final ReadActivity activity = new ReadActivity();
    private final Thread thread;
    private final AtomicLong submittedCount = new AtomicLong();
    private long takenCount;
    private boolean ended;

    /** Starts reading. {@code assigners} returns the assigner for the input with a given index. */
    public InputReader(
            TableDefinition table, InputLayout layout, List<Input> inputs, IntFunction<StreamAssigner> assigners) {

        thread = Thread.ofPlatform()
                .daemon()
                .name("input-reader")
                .start(() -> readInputs(table, layout, inputs, assigners));
    }

    /** Returns the next chunk, or null after the timeout or at the end. An error of a whole input is thrown. */
    public @Nullable RowChunk pollChunk(long timeoutNanos) throws InterruptedException {

        CompletableFuture<Optional<RowChunk>> next = ended ? null : chunks.poll(timeoutNanos, TimeUnit.NANOSECONDS);
        if (next == null) {
            return null;
        }
        takenCount++;
        try {
            Optional<RowChunk> chunk = next.join();
            ended = chunk.isEmpty();
            return chunk.orElse(null);
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    /** Returns the same number for as long as no input arrives and no chunk is queued, and otherwise {@link ReadActivity#BUSY}. */
    public long getIdlePeriod() {
        long period = activity.getIdlePeriod();
        return chunks.isEmpty() ? period : ReadActivity.BUSY;
    }

    /** The chunks that are submitted by now have been returned once {@link #getTakenCount} has reached the result. */
    public long getSubmittedCount() {
        return submittedCount.get();
    }

    public long getTakenCount() {
        return takenCount;
    }

    public boolean hasEnded() {
        return ended;
    }

    /** Reads to the end, and passes on the rows and the rejections of each chunk. */
    public void readAllRows(RejectionLog rejections, Consumer<Batch> consumer) throws InterruptedException {
        for (RowChunk chunk; (chunk = pollChunk(Long.MAX_VALUE)) != null; ) {
            rejections.addRejections(chunk.getRejections());
            consumer.accept(chunk.getRows());
        }
    }

    /** Reads to the end, and returns the rows in canonical order, so that equal content gives equal batches. */
    public Batch readReferenceRows(RejectionLog rejections) throws InterruptedException {
        List<Batch> batches = new ArrayList<>();
        readAllRows(rejections, batches::add);
        return RowOrder.sort(Batch.concatenate(batches));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void readInputs(
            TableDefinition table, InputLayout layout, List<Input> inputs, IntFunction<StreamAssigner> assigners) {
        CompletableFuture<Optional<RowChunk>> end = new CompletableFuture<>();
        try {
            TextExpressions expressions = new TextExpressions();
            for (int index = 0; index < inputs.size(); index++) {
                Input input = inputs.get(index);
                ConversionRules rules = new ConversionRules(table, layout, assigners.apply(index), expressions);
                input.content().readChunks(input, new InputContext(rules, activity, this::submitConversion));
            }
            end.complete(Optional.empty());
        } catch (IOException exception) {
            end.completeExceptionally(new UncheckedIOException(exception));
        } catch (RuntimeException | Error failure) {
            end.completeExceptionally(failure);
        }
        enqueueChunk(end);
    }

    private void submitConversion(Supplier<RowChunk> task) {
        if (!enqueueChunk(CompletableFuture.supplyAsync(() -> Optional.of(task.get())))) {
            throw new CancellationException("the reader is closed");
        }
    }

    /** Returns false if the reader is closed. */
    private boolean enqueueChunk(CompletableFuture<Optional<RowChunk>> chunk) {
        submittedCount.incrementAndGet();
        try {
            chunks.put(chunk);
            return true;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
