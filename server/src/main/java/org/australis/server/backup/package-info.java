/** Backups of a running cluster, and their restore on empty nodes. See docs/operations.md and journal/backup.md. */
package org.australis.server.backup;
