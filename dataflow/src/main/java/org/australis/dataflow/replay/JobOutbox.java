package org.australis.dataflow.replay;

import java.util.ArrayDeque;

/** The messages of a job that wait for the credit of its owner or of the connection. */
final class JobOutbox {
    private final JobClient client;
    private final ArrayDeque<JobMessage> messages = new ArrayDeque<>();
    private long queuedBytes;
    private long sentBytes;
    private long byteLimit;

    JobOutbox(JobClient client) {
        this.client = client;
    }

    boolean isEmpty() {
        return messages.isEmpty();
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    void setByteLimit(long newByteLimit) {
        byteLimit = newByteLimit;
    }

    void addMessage(JobMessage message) {
        messages.add(message);
        queuedBytes += estimateBytes(message);
    }

    void sendMessages() {
        while (!messages.isEmpty() && sentBytes < byteLimit && client.isWritable()) {
            JobMessage message = messages.remove();
            client.sendMessage(message);
            queuedBytes -= estimateBytes(message);
            sentBytes += estimateBytes(message);
        }
    }

    private static long estimateBytes(JobMessage message) {
        return message instanceof JobMessage.Output output ? output.slice().estimateBytes() : 0;
    }
}
