package dev.ordo.recovery.bulkimport;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.PolicyCommand;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.statemachine.certification.BufferedTransaction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs the schema of an import: DDL, and what {@code pg_dump --schema-only} writes around it. */
final class ImportSchema {
    /** The psql command that begins a dump. Its random key tells it and its counterpart from the text of a routine. */
    private static final Pattern RESTRICT_COMMAND = Pattern.compile("^\\\\restrict (\\w+)$", Pattern.MULTILINE);

    private static final Set<String> IGNORED_SETTINGS = Set.of(
            "statement_timeout",
            "lock_timeout",
            "idle_in_transaction_session_timeout",
            "transaction_timeout",
            "check_function_bodies",
            "xmloption",
            "client_min_messages",
            "row_security");

    /** The settings that an import accepts with these values only. */
    private static final Map<String, Set<String>> FIXED_SETTINGS = Map.of(
            "client_encoding", Set.of("utf8", "sql_ascii"),
            "standard_conforming_strings", Set.of("on"),
            "default_tablespace", Set.of(""),
            "default_table_access_method", Set.of("heap"),
            "default_with_oids", Set.of("false"));

    private final SqlEngine sqlEngine;
    private final BufferedTransaction transaction;
    private final ImportContext context;
    private final Consumer<String> progress;

    ImportSchema(
            SqlEngine sqlEngine, BufferedTransaction transaction, ImportContext context, Consumer<String> progress) {
        this.sqlEngine = sqlEngine;
        this.transaction = transaction;
        this.context = context;
        this.progress = progress;
    }

    void runScript(String script) {
        String text = script.replaceFirst("^\uFEFF", "");
        Matcher restriction = RESTRICT_COMMAND.matcher(text);
        while (restriction.find()) {
            text = text.replaceAll("(?m)^\\\\(un)?restrict " + restriction.group(1) + "$", "");
        }
        for (ParsedStatement statement : parseScript(text)) {
            try {
                runStatement(statement);
            } catch (SqlException e) {
                throw e.withContext("statement: " + statement.text());
            }
        }
    }

    private static List<ParsedStatement> parseScript(String text) {
        try {
            return Parser.parseScript(text);
        } catch (SqlException e) {
            long lineNumber = 1
                    + text.codePoints()
                            .limit(e.position())
                            .filter(character -> character == '\n')
                            .count();
            throw e.withContext(e.position() == 0 ? "schema" : "schema, line " + lineNumber);
        }
    }

    private void runStatement(ParsedStatement parsed) {
        switch (parsed.statement()) {
            case DdlStatement ddl -> {
                listRoleNames(ddl).forEach(this::createMissingRole);
                executeSql(parsed.text());
            }
            case SessionStatement.SetVariable set -> applySetting(set);
            case Query _
            when parsed.text().equals("SELECT pg_catalog.set_config('search_path', '', false)") ->
                context.setSearchPath(List.of());
            default ->
                throw SqlException.unsupported("a statement other than DDL in the schema of an import")
                        .withHint("Write the schema with pg_dump --schema-only, and each table with COPY.");
        }
    }

    private void applySetting(SessionStatement.SetVariable set) {
        String value = String.join(", ", set.values());
        if (set.name().equals("search_path")) {
            context.setSearchPath(set.values().isEmpty() ? ImportContext.SEARCH_PATH : set.values());
        } else if (!IGNORED_SETTINGS.contains(set.name())
                && !FIXED_SETTINGS.getOrDefault(set.name(), Set.of()).contains(Ascii.toLowerCase(value))) {
            throw SqlException.unsupported("%s = '%s' in the schema of an import".formatted(set.name(), value))
                    .withHint("Run pg_dump with --encoding=UTF8 and --no-tablespaces.");
        }
    }

    /** Returns the roles that statement gives an object or a privilege. */
    private static List<String> listRoleNames(DdlStatement statement) {
        return switch (statement) {
            case DdlStatement.ChangeOwner change -> List.of(change.owner());
            case DdlStatement.ChangePrivileges change -> change.grantees();
            case DdlStatement.ChangePolicy change
            when change.command().action() instanceof PolicyCommand.Create create ->
                create.clauses().roleNames();
            default -> List.of();
        };
    }

    /** A dump has no roles. Giving their objects to the administrator instead would raise the privileges of its routines. */
    private void createMissingRole(String name) {
        if (!name.equals("public")
                && !name.equals(ObjectName.CURRENT_ROLE)
                && sqlEngine.getCatalogStore().load(transaction).findRole(name) == null) {
            executeSql("CREATE ROLE " + Identifiers.quote(name));
            progress.accept("Created the role %s, which cannot log in".formatted(name));
        }
    }

    private void executeSql(String text) {
        try {
            sqlEngine
                    .prepare(text, List.of(), transaction, context)
                    .execute(new Object[0], transaction, context)
                    .close();
        } finally {
            transaction.closeCursors(0);
        }
    }
}
