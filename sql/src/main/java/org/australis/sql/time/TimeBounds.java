package org.australis.sql.time;

import java.util.Arrays;
import java.util.List;
import org.australis.core.time.Timestamps;

/**
 * A difference-bound matrix: for each pair of timestamp variables, an upper bound of their difference. Each variable
 * also has a grid, of which its value is a multiple. The bounds are kept transitively closed.
 */
public final class TimeBounds {
    public static final long UNBOUNDED = Timestamps.END;

    /** The longest window, gap, frame or join interval: ten years. It keeps all time arithmetic within int64. */
    public static final long MAX_DURATION = 3660 * 86_400 * Timestamps.SECOND;

    private long[][] bounds = new long[0][];
    private long[] grids = new long[0];

    TimeBounds() {}

    int size() {
        return grids.length;
    }

    long getGrid(int variable) {
        return grids[variable];
    }

    /** Returns the largest possible {@code minuend - subtrahend}, or {@link #UNBOUNDED}. */
    long getBound(int minuend, int subtrahend) {
        return bounds[minuend][subtrahend];
    }

    /** Adds a variable that is unrelated to the others. */
    int addVariable(long grid) {
        int variable = size();
        grids = Arrays.copyOf(grids, variable + 1);
        grids[variable] = grid;
        bounds = Arrays.copyOf(bounds, variable + 1);
        for (int row = 0; row < variable; row++) {
            bounds[row] = Arrays.copyOf(bounds[row], variable + 1);
            bounds[row][variable] = UNBOUNDED;
        }
        bounds[variable] = new long[variable + 1];
        Arrays.fill(bounds[variable], 0, variable, UNBOUNDED);
        return variable;
    }

    /** Adds a variable that is from {@code lower} to {@code upper} after {@code base}. */
    int addRelative(int base, long lower, long upper, long grid) {
        int variable = addVariable(grid);
        addConstraint(variable, base, upper);
        addConstraint(base, variable, -lower);
        return variable;
    }

    int addShifted(int base, long distance) {
        return distance == 0
                ? base
                : addRelative(base, distance, distance, Timestamps.computeGcd(grids[base], distance));
    }

    /** Adds a variable that is the greatest, or else the least, of {@code operands}. */
    int addExtreme(List<Integer> operands, boolean isGreatest) {
        int variable = addVariable(operands.stream().mapToLong(this::getGrid).reduce(0, Timestamps::computeGcd));
        for (int other = 0; other < variable; other++) {
            long above = bounds[operands.getFirst()][other];
            long below = bounds[other][operands.getFirst()];
            for (int operand : operands) {
                above = isGreatest ? Math.max(above, bounds[operand][other]) : Math.min(above, bounds[operand][other]);
                below = isGreatest ? Math.min(below, bounds[other][operand]) : Math.max(below, bounds[other][operand]);
            }
            bounds[variable][other] = above;
            bounds[other][variable] = below;
        }
        return variable;
    }

    /**
     * Requires {@code minuend - subtrahend <= limit}, rounded down to their common grid.
     *
     * @return false, without a change, if that contradicts the other bounds
     */
    boolean addConstraint(int minuend, int subtrahend, long limit) {
        if (limit == UNBOUNDED) {
            return true;
        }
        long grid = Timestamps.computeGcd(grids[minuend], grids[subtrahend]);
        long rounded = Math.floorDiv(limit, grid) * grid;
        if (addBounds(rounded, bounds[subtrahend][minuend]) < 0) {
            return false;
        }
        for (long[] row : bounds) {
            long prefix = addBounds(row[minuend], rounded);
            for (int column = 0; column < row.length && prefix != UNBOUNDED; column++) {
                row[column] = Math.min(row[column], addBounds(prefix, bounds[subtrahend][column]));
            }
        }
        return true;
    }

    /** Appends copies of the listed variables of {@code source}, and returns the index of the first. */
    int copyVariables(TimeBounds source, List<Integer> variables) {
        int first = size();
        variables.forEach(variable -> addVariable(source.grids[variable]));
        for (int row = 0; row < variables.size(); row++) {
            for (int column = 0; column < variables.size(); column++) {
                bounds[first + row][first + column] = source.bounds[variables.get(row)][variables.get(column)];
            }
        }
        return first;
    }

    /** Weakens the bounds so that they also hold for {@code other}, which has the same variables. */
    void mergeAlternative(TimeBounds other) {
        for (int row = 0; row < size(); row++) {
            grids[row] = Timestamps.computeGcd(grids[row], other.grids[row]);
            for (int column = 0; column < size(); column++) {
                bounds[row][column] = Math.max(bounds[row][column], other.bounds[row][column]);
            }
        }
    }

    /** A sum whose magnitude is beyond any usable offset is weakened, so that no later sum overflows. */
    private static long addBounds(long first, long second) {
        if (first == UNBOUNDED || second == UNBOUNDED) {
            return UNBOUNDED;
        }
        long limit = 8 * MAX_DURATION;
        return first + second > limit ? UNBOUNDED : Math.max(first + second, -limit);
    }
}
