package dev.ordo.acceptance.serial.features;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** One SQL statement, whose parameters are non-negative integers. Its result must not depend on a plan or a clock. */
public record Statement(Kind kind, String sql, List<Integer> parameters) {
    /** The first column of the rows of a query with SKIP LOCKED, which may return any subset of its matches. */
    public static final String OPTIONAL_ROW = "optional";

    private static final Pattern PARAMETER = Pattern.compile("\\$(\\d+)");

    /** What a transaction must add to the statement. */
    public enum Kind {
        /** Writes nothing. */
        READ,
        /** Writes nothing, and needs a transaction block. */
        BLOCK_COMMAND,
        /** May write, and can follow a WITH clause that inserts the marker. */
        WRITE,
        /** Inserts its own marker whenever it writes. */
        MARKED_WRITE,
        /** May write, and needs another statement for the marker. */
        COMMAND,
        /** Runs alone, and changes no result, so PostgreSQL does not repeat it. */
        MAINTENANCE;

        public Statement createStatement(String sql, Integer... parameters) {
            return new Statement(this, sql, Arrays.asList(parameters));
        }
    }

    /** Returns this statement, changed to return all rows that its SKIP LOCKED may return. */
    public Statement removeSkipLocked() {
        return new Statement(kind, sql.replaceAll(" LIMIT \\d+ FOR UPDATE SKIP LOCKED", ""), parameters);
    }

    /** Returns the text with literals in place of the parameters. */
    @Override
    public String toString() {
        return PARAMETER
                .matcher(sql)
                .replaceAll(match ->
                        parameters.get(Integer.parseInt(match.group(1)) - 1).toString());
    }
}
