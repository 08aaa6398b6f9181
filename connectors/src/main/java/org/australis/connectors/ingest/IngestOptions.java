package org.australis.connectors.ingest;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.australis.connectors.input.RejectionLog;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * How input is sent. A {@link CaptureDirectory} stores it as JSON, so a change needs a new version of that file.
 *
 * @param layoutOptions overrides of the table's options that describe the input
 * @param speed event time per wall-clock time, or infinity to send as fast as the cluster acknowledges
 * @param finalBoundary the boundary that the streams reach at the end at least; {@code Timestamps.END} closes them
 * @param spoolRoot the directory of the spools, and of the files of rows that do not enter the record
 * @param usesSpool whether unbounded input is spooled
 * @param spoolBoundaryDirectory where a copy of the {@link StateFiles} moves with the spool, or null
 * @param boundaryDirectories where all runs of this machine share the {@link StateFiles}, in the order of preference
 */
public record IngestOptions(
        Map<String, String> layoutOptions,
        StreamSelection streams,
        Mode mode,
        BoundaryOptions boundaries,
        ContinuityOptions continuity,
        RejectionLog.ErrorPolicy errorPolicy,
        double speed,
        long finalBoundary,
        Path spoolRoot,
        boolean usesSpool,
        @Nullable Path spoolBoundaryDirectory,
        List<Path> boundaryDirectories) {
    /** The kind of input. The names are stored. */
    public enum Mode {
        /** Finite files, which are read whole and sorted. */
        FILES,
        /** Standard input that is a finite file. It is sent as it is read, like all of the following. */
        REDIRECTED_FILE,
        /** Any other standard input. */
        PIPE,
        NAMED_PIPE,
        CONNECTIONS,
        DATAGRAMS,
        FOLLOWED_FILE,
        TOPIC;

        /** Returns whether the user has named all of the input, and so vouches for it. */
        boolean isFinite() {
            return this == FILES || this == REDIRECTED_FILE;
        }

        boolean mayEnd() {
            return isFinite() || this == PIPE;
        }

        /** Returns whether the producer outlives a run, so that the next one begins anywhere in its output. */
        boolean joinsProducer() {
            return this == NAMED_PIPE || this == CONNECTIONS || this == DATAGRAMS;
        }
    }

    boolean writesSpool() {
        return usesSpool && mode != Mode.FILES;
    }

    /** Returns the options for a later input of the same command, about which {@code --from} says nothing. */
    IngestOptions withoutDeclaredStart() {
        ContinuityOptions later = new ContinuityOptions(
                continuity.gapPolicy(), continuity.overlap(), Timestamps.END, false, continuity.skipsCommittedSpans());
        return withInput(this, later, errorPolicy, speed);
    }

    /** Returns the options for the capture of an {@code earlier} command. A bad row has not stopped the sender of a socket, so it is skipped. */
    IngestOptions withEarlierInput(IngestOptions earlier) {
        RejectionLog.ErrorPolicy policy =
                earlier.mode.joinsProducer() ? RejectionLog.ErrorPolicy.SKIP : earlier.errorPolicy;
        return withInput(earlier, earlier.continuity.completeWith(continuity), policy, Double.POSITIVE_INFINITY);
    }

    /** Returns the options of {@code input} with this command's directories, and without a final boundary. */
    private IngestOptions withInput(
            IngestOptions input,
            ContinuityOptions newContinuity,
            RejectionLog.ErrorPolicy newErrorPolicy,
            double newSpeed) {
        return new IngestOptions(
                input.layoutOptions,
                input.streams,
                input.mode,
                input.boundaries,
                newContinuity,
                newErrorPolicy,
                newSpeed,
                Timestamps.BEGINNING,
                spoolRoot,
                input.usesSpool,
                spoolBoundaryDirectory,
                boundaryDirectories);
    }
}
