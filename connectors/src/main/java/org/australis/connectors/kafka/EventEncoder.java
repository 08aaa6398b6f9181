package org.australis.connectors.kafka;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.schema.AlertTiming;
import org.australis.protocol.admin.AdminMethods.QueryDescription;

/** Turns the events of a subscription into Kafka records. Its state is stored in the transaction of those records. */
interface EventEncoder {
    /** The key and value of a record. */
    record Message(String key, byte[] value) {}

    /** Entry 0 is a snapshot of the state, and each later one is an update of the one before. */
    record StateEntry(int index, byte[] bytes) {}

    /** Returns the result time from which to subscribe. */
    long getResumeTime();

    /** Sets the timing of alerts for the next events. */
    default void setAlertTiming(AlertTiming timing) {}

    List<Message> encodeEvent(QueryDescription query, QueryEvent event);

    /** Returns the records for the end of a dropped query's record. */
    default List<Message> encodeDrop(QueryDescription query) {
        return List.of();
    }

    /** Returns the entry that covers the events since the last call. */
    StateEntry saveState();
}
