/** The operators. They see only batches and boundaries, and know nothing of faults. */
package org.australis.engine.operator;
