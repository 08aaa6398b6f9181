/** The replicated ingest log. */
package org.australis.ingest;
