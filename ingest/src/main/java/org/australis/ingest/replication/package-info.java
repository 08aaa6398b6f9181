/**
 * Primary-backup replication of an ingest log: terms, takeover, changes of the replica set and copying of history. An
 * entry is committed when every member has synced it. See {@code docs/ingest.md}.
 */
package org.australis.ingest.replication;
