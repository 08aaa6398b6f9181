package org.australis.connectors.input;

/** The source of the schemas that Kafka records name in their 5-byte prefix. Thread-safe. */
public interface SchemaRegistry {
    /** {@code type} is AVRO, JSON or PROTOBUF. */
    record RegisteredSchema(String type, String text) {}

    /** Blocks while the registry is unavailable. Throws if it refuses the request, since that says nothing of the record. */
    RegisteredSchema fetchSchema(int id);
}
