package org.australis.dataflow;

import org.australis.dataflow.step.CpuShares;
import org.australis.dataflow.step.WorkerSlots;
import org.australis.transport.Endpoint;
import org.australis.transport.file.FileTransfer;

/** What the stage replicas of one node share. */
record ReplicaServices(
        Endpoint endpoint,
        FailureRecorder failures,
        FrontierCommitter frontiers,
        LostRecordHandler lostRecordHandler,
        ConsumerCheckpoints consumerCheckpoints,
        ReaderLeases readerLeases,
        WorkerSlots largeStepSlots,
        CpuShares shares,
        StateCopyQueue stateCopies,
        FileTransfer fileTransfer) {}
