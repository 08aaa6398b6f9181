package org.australis.transport.session;

import java.util.HashMap;
import java.util.Map;
import org.australis.core.io.HeapBudget;
import org.jspecify.annotations.Nullable;

/** The data frames of a link that have overtaken earlier ones on its {@link LinkStripes}. The sender's credit bounds them. */
final class ReorderBuffer {
    /** {@code bytes} begin after the frame's type. */
    record Frame(Path path, byte[] bytes) {}

    private final Map<Integer, Frame> framesBySequence = new HashMap<>();
    private final HeapBudget.Account account;

    ReorderBuffer(HeapBudget heap) {
        account = heap.openAccount(HeapBudget.Holder.MESSAGES);
    }

    void addFrame(int sequence, Frame frame) {
        removeFrame(sequence);
        framesBySequence.put(sequence, frame);
        account.addBytes(frame.bytes().length);
    }

    @Nullable
    Frame removeFrame(int sequence) {
        Frame frame = framesBySequence.isEmpty() ? null : framesBySequence.remove(sequence);
        if (frame != null) {
            account.addBytes(-frame.bytes().length);
        }
        return frame;
    }

    void discardFrames() {
        framesBySequence.clear();
        account.setBytes(0);
    }
}
