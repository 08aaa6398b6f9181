package org.australis.sql.oneshot;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineOptions;
import org.australis.sql.catalog.RecordTable;
import org.jspecify.annotations.Nullable;

/** The input, the memory quota and the cancellation of one run of a SELECT, and what that run has read. */
public final class Execution {
    private final SelectInput input;
    private final long memoryQuotaBytes;
    private final LongConsumer memoryListener;
    private final Set<Account> accounts = ConcurrentHashMap.newKeySet();
    private final Map<String, Coverage> coverageByTable = new TreeMap<>();
    private volatile @Nullable AustralisException cancellation;
    private long heldBytes;
    private long errorCount;

    /** The result lacks the rows of a table outside {@code span}. */
    private record Coverage(Span span, String frontierCause) {
        Coverage intersect(Coverage other) {
            return new Coverage(
                    new Span(Math.max(span.from(), other.span.from()), Math.min(span.to(), other.span.to())),
                    span.to() <= other.span.to() ? frontierCause : other.frontierCause);
        }
    }

    /** {@code memoryListener} gets each new total of the held bytes, and may throw to end the execution. */
    public Execution(SelectInput input, long memoryQuotaBytes, LongConsumer memoryListener) {
        this.input = input;
        this.memoryQuotaBytes = memoryQuotaBytes;
        this.memoryListener = memoryListener;
    }

    /** Makes the execution throw {@code cause} soon, unless it is blocked in its input or output. Any thread may call it. */
    public void cancel(AustralisException cause) {
        cancellation = cause;
        accounts.forEach(account -> account.canceller.run());
    }

    public void throwIfCancelled() {
        AustralisException cause = cancellation;
        if (cause != null) {
            throw cause;
        }
    }

    /** Returns a sentence on the span in which the input was complete, and on failed expressions. */
    public String describeCompleteness() {
        List<String> parts = new ArrayList<>();
        coverageByTable.forEach((table, coverage) -> {
            Span span = coverage.span();
            String bounds = (span.from() == Timestamps.BEGINNING ? "" : " from " + Timestamps.format(span.from()))
                    + (span.to() == Timestamps.END ? "" : " up to " + Timestamps.format(span.to()));
            parts.add(describeTable(table)
                    + (span.to() == Timestamps.BEGINNING
                            ? " was not complete up to any time"
                            : " was complete" + bounds)
                    + (coverage.frontierCause().isEmpty() ? "" : " (" + coverage.frontierCause() + ")"));
        });
        if (errorCount > 0) {
            parts.add("failed operations that yielded NULL: " + errorCount);
        }
        return String.join("; ", parts);
    }

    static String describeTable(String name) {
        String queryName = RecordTable.findQueryName(name);
        return queryName == null ? "table " + name : "the record of " + queryName;
    }

    /** Returns the sum of {@link Account#setStepBytes}. Only the computing thread may call it. */
    public long countStepBytes() {
        return accounts.stream().mapToLong(account -> account.stepBytes).sum();
    }

    long getMemoryQuotaBytes() {
        return memoryQuotaBytes;
    }

    SelectInput getInput() {
        return input;
    }

    PipelineOptions createOptions(long queryStart, Map<String, Batch> referenceTables) {
        return new PipelineOptions(queryStart, referenceTables, memoryQuotaBytes);
    }

    void recordCoverage(String table, Span span, String frontierCause) {
        coverageByTable.merge(table, new Coverage(span, frontierCause), Coverage::intersect);
    }

    void addErrors(long count) {
        errorCount += count;
    }

    /** Opens the account of one operator. A cancellation runs {@code canceller} while it is open. */
    Account openAccount(Runnable canceller) {
        Account account = new Account(canceller);
        accounts.add(account);
        throwIfCancelled();
        return account;
    }

    /** The memory that one operator holds. */
    final class Account implements AutoCloseable {
        private final Runnable canceller;
        private long accountBytes;
        private long stepBytes;

        private Account(Runnable canceller) {
            this.canceller = canceller;
        }

        /** Throws if the execution is cancelled or exceeds its quota. */
        void setBytes(long byteCount) {
            throwIfCancelled();
            heldBytes += byteCount - accountBytes;
            accountBytes = byteCount;
            if (heldBytes > memoryQuotaBytes) {
                throw new AustralisException(
                        AustralisException.Code.LIMIT_EXCEEDED,
                        "the SELECT holds " + heldBytes
                                + " bytes to read, sort, group or join rows, which exceeds its memory quota of "
                                + memoryQuotaBytes + " bytes; add LIMIT, a filter or a time bound");
            }
            memoryListener.accept(heldBytes);
        }

        /** Records memory outside the quota. The caller bounds it by the number of statements that compute, and counts it for the others. */
        void setStepBytes(long byteCount) {
            stepBytes = byteCount;
        }

        void addBytes(long byteCount) {
            setBytes(accountBytes + byteCount);
        }

        @Override
        public void close() {
            accounts.remove(this);
            heldBytes -= accountBytes;
            accountBytes = 0;
        }
    }
}
