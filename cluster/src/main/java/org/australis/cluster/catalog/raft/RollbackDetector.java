package org.australis.cluster.catalog.raft;

import io.microraft.model.message.RaftMessage;
import org.australis.cluster.catalog.BootMemorySection;
import org.australis.core.io.BootMemory;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Keeps what a voter's messages have proved in the boot memory, which a restored disk does not roll back. */
final class RollbackDetector {
    private final BootMemory memory;
    private @Nullable VoterId id;
    private RaftProgress progress = RaftProgress.INITIAL;

    RollbackDetector(BootMemory bootMemory) {
        memory = new BootMemorySection(bootMemory, "voter");
        byte[] stored = memory.read();
        if (stored != null) {
            WireReader reader = new WireReader(stored);
            id = VoterId.read(reader);
            progress = RaftProgress.read(reader);
        }
    }

    void recordSentMessage(RaftMessage message) {
        RaftProgress proved = RaftProgress.deriveFrom(message);
        if (!message.getSender().equals(id) || progress.isBehind(proved)) {
            id = (VoterId) message.getSender();
            progress = proved;
            WireWriter writer = new WireWriter();
            VoterId.write(writer, id);
            progress.write(writer);
            memory.write(writer.toByteArray());
        }
    }

    boolean isRolledBack(DurableRaftStore store) {
        return store.getId().equals(id) && store.getProgress().isBehind(progress);
    }
}
