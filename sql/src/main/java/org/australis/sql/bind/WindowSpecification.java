package org.australis.sql.bind;

import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.australis.core.AustralisException;
import org.australis.engine.plan.RowFrame;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;

/**
 * The window of an OVER call, with the clauses that it inherits from named windows.
 *
 * @param frameSource the window whose frame clause applies; it may have none
 */
record WindowSpecification(List<SqlNode> partitionKeys, List<SqlNode> orderTerms, SqlWindow frameSource) {
    /** Resolves a window or a window name. A declaration can extend only an earlier one. */
    static WindowSpecification resolveWindow(SyntaxTree tree, SqlNode node, List<SqlNode> declarations) {
        if (node instanceof SqlWindow window) {
            SqlIdentifier baseName = window.getRefName();
            return baseName == null
                    ? new WindowSpecification(window.getPartitionList(), window.getOrderList(), window)
                    : resolveWindow(tree, baseName, declarations).extendWith(tree, window);
        }
        String name = ((SqlIdentifier) node).getSimple();
        for (int index = 0; index < declarations.size(); index++) {
            SqlIdentifier declaredName = ((SqlWindow) declarations.get(index)).getDeclName();
            if (declaredName != null && declaredName.getSimple().equalsIgnoreCase(name)) {
                return resolveWindow(tree, declarations.get(index), declarations.subList(0, index));
            }
        }
        throw tree.createError(
                node,
                "window '" + name + "' is not in the WINDOW clause; declare it before any window that extends it");
    }

    boolean hasFrame() {
        return frameSource.getLowerBound() != null;
    }

    /** Returns whether the frame is a RANGE whose start is not UNBOUNDED. */
    boolean hasTimeRange() {
        SqlNode lower = frameSource.getLowerBound();
        return lower != null && !frameSource.isRows() && !SqlWindow.isUnboundedPreceding(lower);
    }

    void refuseFrameOptions(Position position) {
        if (!frameSource.isAllowPartial() || !SqlWindow.isExcludeNoOthers(frameSource.getExclude())) {
            throw position.createError(
                    "EXCLUDE and DISALLOW PARTIAL are not supported; end a ROWS frame at 1 PRECEDING, or filter on"
                            + " COUNT(*) over the frame");
        }
    }

    /** Returns the length of a frame for which {@link #hasTimeRange} is true. */
    long bindTimeRange(ExpressionBinder binder, Position position) {
        SqlNode lower = Objects.requireNonNull(frameSource.getLowerBound());
        SqlNode upper = frameSource.getUpperBound();
        boolean isSupported = (lower.getKind() == SqlKind.PRECEDING || SqlWindow.isCurrentRow(lower))
                && (upper == null || SqlWindow.isCurrentRow(upper));
        if (!isSupported) {
            throw createRangeError(position);
        }
        return lower instanceof SqlCall bound ? binder.bindDuration(bound.operand(0), "the PRECEDING bound", 0) : 0;
    }

    /** Binds a ROWS frame, or a RANGE frame from UNBOUNDED PRECEDING, which is the default. */
    RowFrame bindRowFrame(ExpressionBinder binder, Position position) {
        SqlNode lowerNode = frameSource.getLowerBound();
        SqlNode upperNode = frameSource.getUpperBound();
        if (!frameSource.isRows() && upperNode instanceof SqlCall) {
            throw createRangeError(position);
        }
        int lower = lowerNode == null ? -RowFrame.UNBOUNDED : bindRowBound(lowerNode, binder);
        int upper = upperNode == null ? 0 : bindRowBound(upperNode, binder);
        if (lower > upper || lower == RowFrame.UNBOUNDED || upper == -RowFrame.UNBOUNDED) {
            throw position.createError("the frame ends before it starts; write the earlier bound first");
        }
        return new RowFrame(lower, upper, !frameSource.isRows());
    }

    private static int bindRowBound(SqlNode bound, ExpressionBinder binder) {
        if (bound instanceof SqlCall offset) {
            int rowCount = binder.bindRowOffset(offset.operand(0), "a ROWS bound");
            return bound.getKind() == SqlKind.PRECEDING ? -rowCount : rowCount;
        }
        if (SqlWindow.isCurrentRow(bound)) {
            return 0;
        }
        return SqlWindow.isUnboundedPreceding(bound) ? -RowFrame.UNBOUNDED : RowFrame.UNBOUNDED;
    }

    private static AustralisException createRangeError(Position position) {
        return position.createError(
                "this RANGE frame is not supported; use RANGE BETWEEN INTERVAL '...' PRECEDING AND CURRENT ROW,"
                        + " or an interval join");
    }

    private WindowSpecification extendWith(SyntaxTree tree, SqlWindow window) {
        boolean addsOrder = !window.getOrderList().isEmpty();
        boolean addsFrame = window.getLowerBound() != null;
        if (!window.getPartitionList().isEmpty()
                || (addsOrder && !orderTerms.isEmpty())
                || ((addsOrder || addsFrame) && hasFrame())) {
            throw tree.createError(
                    window,
                    "a window can only add ORDER BY or a frame to a named window that lacks it; write the whole window");
        }
        return new WindowSpecification(
                partitionKeys, addsOrder ? window.getOrderList() : orderTerms, addsFrame ? window : frameSource);
    }
}
