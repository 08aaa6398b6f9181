package org.australis.cli;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Properties;

/** An independent reader and writer of Parquet. */
final class DuckDb {
    private DuckDb() {}

    /** Returns the first value of the result, or null if there is no result. */
    static String executeSql(String sql) throws SQLException {
        Properties options = new Properties();
        options.putAll(
                Map.of("autoinstall_known_extensions", "false", "autoload_known_extensions", "false", "threads", "2"));
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", options);
                Statement statement = connection.createStatement()) {
            ResultSet result = statement.execute(sql) ? statement.getResultSet() : null;
            return result != null && result.next() ? result.getString(1) : null;
        }
    }
}
