package dev.ordo.sql.parser;

import com.google.common.primitives.Ints;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DdlStatement.PrivilegeScope;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.ObjectName.Kind;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.List;

/** Parses role options, GRANT and REVOKE. */
final class AccessControlParser {
    private final Parser parser;
    private final TokenStream tokens;

    AccessControlParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    /** Parses the name of an existing role. CURRENT_USER and its synonyms yield {@link ObjectName#CURRENT_ROLE}. */
    static String parseRoleName(TokenStream tokens) {
        return tokens.acceptAny("current_user", "current_role", "session_user")
                ? ObjectName.CURRENT_ROLE
                : tokens.expectIdentifier();
    }

    DdlStatement.RoleOptions parseRoleOptions(boolean impliesLogin) {
        Boolean isSuperuser = null;
        Boolean canLogin = impliesLogin ? true : null;
        Boolean canReplicate = null;
        Boolean bypassesRowSecurity = null;
        String password = null;
        Integer connectionLimit = null;
        List<String> inRoles = List.of();
        tokens.accept("with");
        while (!tokens.isAtStatementEnd()) {
            tokens.rejectAny(
                    "the role option ",
                    "createdb",
                    "createrole",
                    "noinherit",
                    "valid",
                    "admin",
                    "role",
                    "user",
                    "sysid");
            if (tokens.isAtAny("superuser", "nosuperuser")) {
                isSuperuser = tokens.next().is("superuser");
            } else if (tokens.isAtAny("login", "nologin")) {
                canLogin = tokens.next().is("login");
            } else if (tokens.isAtAny("replication", "noreplication")) {
                canReplicate = tokens.next().is("replication");
            } else if (tokens.isAtAny("bypassrls", "nobypassrls")) {
                bypassesRowSecurity = tokens.next().is("bypassrls");
            } else if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
                password = tokens.accept("null") ? "" : tokens.expectString();
            } else if (tokens.accept("connection", "limit")) {
                connectionLimit = parseConnectionLimit();
            } else if (tokens.accept("in", "role") || tokens.accept("in", "group")) {
                inRoles = tokens.parseList(() -> parseRoleName(tokens));
            } else {
                tokens.expectAny("inherit", "nocreatedb", "nocreaterole");
            }
        }
        return new DdlStatement.RoleOptions(
                isSuperuser, canLogin, canReplicate, bypassesRowSecurity, password, connectionLimit, inRoles);
    }

    private int parseConnectionLimit() {
        String text = tokens.expectOptionValue();
        Integer limit = Ints.tryParse(text);
        if (limit == null || limit < -1) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid connection limit: " + text);
        }
        return limit;
    }

    /** Parses the SET or RESET of ALTER ROLE. */
    DdlStatement parseRoleSetting(String roleName) {
        if (tokens.peek(2).is("from")) {
            throw tokens.createUnsupportedError("ALTER ROLE ... SET ... FROM CURRENT");
        }
        return switch (new SessionStatementParser(parser).parseSessionStatement()) {
            case SessionStatement.SetVariable set ->
                new DdlStatement.SetRoleSetting(
                        roleName, set.name(), set.values().isEmpty() ? null : Identifiers.formatSettingValue(set));
            case SessionStatement.ResetVariable reset -> new DdlStatement.SetRoleSetting(roleName, reset.name(), null);
            case null, default -> throw tokens.createUnsupportedError("this form of ALTER ROLE ... SET");
        };
    }

    DdlStatement parseGrant(boolean isGrant) {
        tokens.reject("grant", "option");
        tokens.reject("admin", "option");
        List<String> names = tokens.accept("all", "privileges") || tokens.accept("all")
                ? List.of()
                : tokens.parseList(tokens::expectLabel);
        if (tokens.isAt("(")) {
            throw tokens.createUnsupportedError("a column privilege");
        }
        if (!names.isEmpty() && !tokens.isAt("on")) {
            return new DdlStatement.ChangeMembership(isGrant, names, parseGrantees(isGrant));
        }
        tokens.expect("on");
        ObjectCommandParser objectParser = new ObjectCommandParser(parser);
        boolean isAllInSchema = tokens.accept("all");
        Kind kind = isAllInSchema ? parsePluralKind() : parseKind();
        List<ObjectName> objects =
                tokens.parseList(() -> objectParser.parseObjectName(isAllInSchema ? Kind.SCHEMA : kind));
        PrivilegeScope scope = isAllInSchema ? PrivilegeScope.ALL_IN_SCHEMA : PrivilegeScope.OBJECTS;
        return new DdlStatement.ChangePrivileges(isGrant, names, kind, scope, objects, parseGrantees(isGrant));
    }

    private Kind parsePluralKind() {
        Kind kind = switch (tokens.expectAny("tables", "sequences", "functions", "routines", "procedures")) {
            case "tables" -> Kind.TABLE;
            case "sequences" -> Kind.SEQUENCE;
            case "procedures" -> Kind.PROCEDURE;
            case "routines" -> Kind.ROUTINE;
            default -> Kind.FUNCTION;
        };
        tokens.expect("in", "schema");
        return kind;
    }

    private Kind parseKind() {
        if (!tokens.isAt("table") && !tokens.peek(1).isIdentifier()) {
            return Kind.TABLE;
        }
        tokens.rejectAny("a privilege on ", "publication");
        return tokens.accept("database") ? Kind.DATABASE : new ObjectCommandParser(parser).parseKind("a privilege on");
    }

    private List<String> parseGrantees(boolean isGrant) {
        tokens.expect(isGrant ? "to" : "from");
        List<String> grantees = tokens.parseList(() -> {
            tokens.accept("group");
            return parseRoleName(tokens);
        });
        tokens.reject("with", "grant", "option");
        tokens.reject("with", "admin", "option");
        tokens.reject("granted", "by");
        if (!isGrant) {
            ObjectCommandParser.parseCascade(tokens);
        }
        return grantees;
    }
}
