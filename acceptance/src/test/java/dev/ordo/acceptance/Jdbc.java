package dev.ordo.acceptance;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Shorthand for single statements. */
public final class Jdbc {
    private Jdbc() {}

    /** Executes {@code sql}, and returns the first column of its rows as text. */
    public static List<String> execute(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            return statement.execute()
                    ? readColumns(
                            statement.getResultSet(), statement.getMetaData().getColumnLabel(1))
                    : List.of();
        }
    }

    /** Returns each row as the values of {@code columnLabels}, joined by spaces, and closes {@code rows}. */
    static List<String> readColumns(ResultSet rows, String... columnLabels) throws SQLException {
        try (rows) {
            List<String> result = new ArrayList<>();
            while (rows.next()) {
                List<String> values = new ArrayList<>();
                for (String label : columnLabels) {
                    values.add(rows.getString(label));
                }
                result.add(String.join(" ", values));
            }
            return result;
        }
    }
}
