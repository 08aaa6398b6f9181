package org.australis.dataflow.replay;

import org.australis.transport.session.Session;

/** The receiver of a {@link RunningJob}'s messages. */
interface JobClient {
    String getName();

    boolean isWritable();

    void sendMessage(JobMessage message);

    /** All tasks have ended, and their messages have been sent. It may be called several times. */
    default void onCompletion() {}

    /** The job has ended. It may be called several times. */
    void close();

    /** The owner at the other end of {@code session}. */
    record Remote(Session session) implements JobClient {
        @Override
        public String getName() {
            return session.getPeerName();
        }

        @Override
        public boolean isWritable() {
            return session.isWritable();
        }

        @Override
        public void sendMessage(JobMessage message) {
            session.send(message::write);
        }

        @Override
        public void close() {
            session.close();
        }
    }
}
