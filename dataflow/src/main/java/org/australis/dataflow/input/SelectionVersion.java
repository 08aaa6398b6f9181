package org.australis.dataflow.input;

import org.australis.core.selection.Selection;

/**
 * The selection of a node's sessions at some time. It contains the selection of every reader that was open then, so a reader may
 * use the rows of the version at which it was opened and of all later ones.
 */
record SelectionVersion(long number, Selection selection) {}
