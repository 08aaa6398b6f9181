/** The catalog: a Raft-replicated map of which every node stores a copy. */
package org.australis.catalog;
