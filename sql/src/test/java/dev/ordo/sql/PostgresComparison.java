package dev.ordo.sql;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.postgresql.jdbc.PgResultSet;

/** Runs statements on Ordo and on PostgreSQL, and collects those whose columns, rows, row counts or SQLSTATEs differ. */
public final class PostgresComparison implements AutoCloseable {
    private final TestDatabase database = new TestDatabase();
    private final Connection connection;
    private final List<String> differences = new ArrayList<>();
    private final UnaryOperator<String> reference;
    private final List<String> answers = new ArrayList<>();
    private int successCount;

    public PostgresComparison() throws IOException, InterruptedException, SQLException {
        connection = PostgresServer.connectToNewDatabase();
        reference = this::runOnPostgres;
    }

    /** Compares with the {@link #getAnswers} of an earlier run of the same statements, without a server. */
    PostgresComparison(Iterator<String> recordedAnswers) {
        connection = null;
        reference = _ -> recordedAnswers.next();
    }

    /** Returns PostgreSQL's answer to each statement so far. */
    List<String> getAnswers() {
        return answers;
    }

    public TestDatabase getDatabase() {
        return database;
    }

    public List<String> getDifferences() {
        return differences;
    }

    /** Returns the number of statements that succeeded on PostgreSQL. */
    public int getSuccessCount() {
        return successCount;
    }

    /** Compares one statement. The order of the rows matters if the statement ends with an ORDER BY clause. */
    public void compare(String text) {
        String expected = escapeLineBreaks(reference.apply(text));
        answers.add(expected);
        String actual = escapeLineBreaks(runOnOrdo(text));
        successCount += expected.startsWith("ERROR") ? 0 : 1;
        if (!expected.equals(actual)
                && !(expected.startsWith("ERROR")
                        && actual.startsWith(expected.substring(0, "ERROR 00000".length())))) {
            differences.add("%s\n  PostgreSQL: %s\n  Ordo:       %s\n"
                    .formatted(text, Ascii.truncate(expected, 600, "..."), Ascii.truncate(actual, 600, "...")));
        }
    }

    private static String escapeLineBreaks(String text) {
        return text.replace("\n", "<LF>").replace("\r", "<CR>");
    }

    private String runOnOrdo(String text) {
        try {
            TestDatabase.Result result = database.execute(text);
            if (result.columns().isEmpty() && !result.tag().startsWith("SELECT")) {
                return describeCount(text, Long.parseLong("0" + result.tag().replaceAll("^.*?(\\d*)$", "$1")));
            }
            return describeRows(
                    text,
                    result.columns().stream()
                            .map(column -> column.name() + " " + column.type().name())
                            .toList(),
                    result.rows());
        } catch (SqlException e) {
            return "ERROR " + e.code() + " " + e.getMessage();
        } catch (RuntimeException e) {
            return "exception " + e + " at " + List.of(e.getStackTrace()).subList(0, 4);
        }
    }

    private String runOnPostgres(String text) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            if (!statement.execute(text)) {
                return describeCount(text, statement.getUpdateCount());
            }
            ResultSet result = statement.getResultSet();
            List<String> columns = new ArrayList<>();
            for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                int typeOid = result.unwrap(PgResultSet.class).getColumnOID(i);
                SqlType type = Types.findByOid(typeOid);
                columns.add(result.getMetaData().getColumnLabel(i) + " "
                        + (type != null ? type.name() : getUserTypeName(typeOid)));
            }
            List<List<String>> rows = new ArrayList<>();
            while (result.next()) {
                rows.add(new ArrayList<>());
                for (int i = 1; i <= columns.size(); i++) {
                    rows.getLast().add(result.getString(i));
                }
            }
            return describeRows(text, columns, rows);
        } catch (SQLException e) {
            return "ERROR " + e.getSQLState() + " "
                    + e.getMessage().lines().findFirst().orElse("");
        }
    }

    /** Returns the name of an enum type, or {@code record} for the row type of a table, which Ordo does not name. */
    private String getUserTypeName(int typeOid) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(
                        "SELECT CASE typtype WHEN 'c' THEN 'record' ELSE typname END FROM pg_type WHERE oid = "
                                + typeOid)) {
            result.next();
            return result.getString(1);
        }
    }

    private static String describeCount(String text, long rowCount) {
        return text.matches("(?is)(INSERT|UPDATE|DELETE|WITH).*") ? rowCount + " rows" : "done";
    }

    private static String describeRows(String text, List<String> columns, List<List<String>> rows) {
        Stream<String> lines = rows.stream().map(Object::toString);
        return columns + " " + (isOrdered(text) ? lines : lines.sorted()).toList();
    }

    private static boolean isOrdered(String text) {
        try {
            return Parser.parseStatement(text).statement() instanceof Query query
                    && !query.orderBy().isEmpty();
        } catch (SqlException _) {
            return false;
        }
    }

    @Override
    public void close() throws SQLException {
        if (connection != null) {
            connection.close();
        }
    }
}
