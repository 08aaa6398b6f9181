package org.australis.sql.function;

import static org.australis.core.schema.DataType.BIGINT;
import static org.australis.core.schema.DataType.DOUBLE;
import static org.australis.core.schema.DataType.TIMESTAMP;
import static org.australis.core.schema.DataType.VARCHAR;

import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Types;

/** Functions of sky coordinates, dispersion and Modified Julian Dates. */
final class AstronomyFunctions {
    private static final DataType MICROSECOND_TIMESTAMP = new DataType(DataType.Kind.TIMESTAMP, 6, 0, true);

    private AstronomyFunctions() {}

    static void registerFunctions(FunctionTable table) {
        table.addSignature(ScalarFunction.ANGULAR_SEPARATION, DOUBLE, List.of(DOUBLE, DOUBLE, DOUBLE, DOUBLE));
        table.addSignature(ScalarFunction.HEALPIX, BIGINT, List.of(BIGINT, DOUBLE, DOUBLE));
        table.addSignature(ScalarFunction.HEALPIX_TO_RA, DOUBLE, List.of(BIGINT, BIGINT));
        table.addSignature(ScalarFunction.HEALPIX_TO_DEC, DOUBLE, List.of(BIGINT, BIGINT));
        table.addSignature(ScalarFunction.GALACTIC_LONGITUDE, DOUBLE, List.of(DOUBLE, DOUBLE));
        table.addSignature(ScalarFunction.GALACTIC_LATITUDE, DOUBLE, List.of(DOUBLE, DOUBLE));
        table.addSignature(ScalarFunction.GALACTIC_TO_RA, DOUBLE, List.of(DOUBLE, DOUBLE));
        table.addSignature(ScalarFunction.GALACTIC_TO_DEC, DOUBLE, List.of(DOUBLE, DOUBLE));
        table.addSignature(ScalarFunction.DISPERSION_DELAY, DOUBLE, List.of(DOUBLE, DOUBLE), DOUBLE);
        table.addSignature(ScalarFunction.HMS_TO_DEG, DOUBLE, List.of(VARCHAR));
        table.addSignature(ScalarFunction.DMS_TO_DEG, DOUBLE, List.of(VARCHAR));
        table.addSignature(ScalarFunction.DEG_TO_HMS, VARCHAR, List.of(DOUBLE), BIGINT);
        table.addSignature(ScalarFunction.DEG_TO_DMS, VARCHAR, List.of(DOUBLE), BIGINT);
        table.addSignature(ScalarFunction.TO_MJD, DOUBLE, List.of(TIMESTAMP));
        table.addFunction("FROM_MJD", 1, 1, arguments -> {
            boolean isExact = arguments.hasKind(0, DataType.Kind.VARCHAR)
                    || Types.isExact(arguments.get(0).type());
            Expression value = isExact ? Types.castValue(arguments.get(0), VARCHAR) : arguments.getDouble(0);
            return FunctionTable.createCall(ScalarFunction.FROM_MJD, MICROSECOND_TIMESTAMP, List.of(value));
        });
    }
}
