package org.australis.connectors.input;

import org.australis.core.schema.TableDefinition;

/** How the records of an input become rows. Thread-safe. */
record ConversionRules(
        TableDefinition table, InputLayout layout, StreamAssigner streams, TextExpressions expressions) {}
