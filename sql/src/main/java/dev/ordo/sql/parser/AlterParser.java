package dev.ordo.sql.parser;

import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.ast.ColumnDefinition;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.ObjectName.Kind;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SequenceOption;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.TableConstraint;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Parses what follows ALTER. */
final class AlterParser {
    private final Parser parser;
    private final TokenStream tokens;
    private final TableElementParser elements;

    AlterParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
        this.elements = new TableElementParser(parser);
    }

    DdlStatement parseAlter() {
        if (tokens.accept("policy")) {
            return new PolicyParser(parser).parseCommand("ALTER");
        }
        ObjectCommandParser objects = new ObjectCommandParser(parser);
        Kind kind = objects.parseKind("ALTER");
        boolean ifExists = tokens.accept("if", "exists");
        ObjectName object = objects.parseObjectName(kind);
        if (tokens.accept("rename", "to")) {
            return new DdlStatement.Rename(object, ifExists, tokens.expectIdentifier());
        }
        if (tokens.accept("owner", "to")) {
            return new DdlStatement.ChangeOwner(object, ifExists, AccessControlParser.parseRoleName(tokens));
        }
        if (tokens.accept("set", "schema")) {
            return new DdlStatement.ChangeSchema(object, ifExists, tokens.expectIdentifier());
        }
        if (tokens.isAtStatementEnd()) {
            throw tokens.createSyntaxError();
        }
        if ((kind == Kind.TABLE || kind == Kind.INDEX) && tokens.isAtAny("attach", "detach")) {
            return new PartitionParser(parser).parseAlter(object, ifExists);
        }
        if (kind == Kind.VIEW && tokens.isAtAny("set", "reset")) {
            return new DdlStatement.SetViewOptions(
                    object, ifExists, tokens.next().is("reset"), new CreateParser(parser).parseViewOptions());
        }
        return switch (kind) {
            case TABLE -> new DdlStatement.AlterTable(object.name(), ifExists, parseTableActions());
            case SEQUENCE ->
                new DdlStatement.AlterSequence(
                        object.name(), ifExists, new SequenceOptionParser(parser).parseOptions());
            case PUBLICATION ->
                new PublicationParser(tokens).parseAlter(object.name().name());
            case TYPE -> parseAlterEnum(object.name());
            case FUNCTION, PROCEDURE, ROUTINE -> new RoutineParser(parser).parseAlterRoutine(object);
            case ROLE -> {
                if (tokens.isAtAny("set", "reset")) {
                    yield new AccessControlParser(parser)
                            .parseRoleSetting(object.name().name());
                }
                tokens.rejectAny("ALTER ROLE ... ", "in", "add", "drop");
                yield new DdlStatement.AlterRole(
                        object.name().name(), new AccessControlParser(parser).parseRoleOptions(false));
            }
            default ->
                throw tokens.createUnsupportedError("ALTER " + kind + " other than RENAME TO, OWNER TO and SET SCHEMA");
        };
    }

    private DdlStatement parseAlterEnum(QualifiedName name) {
        if (tokens.peek(1).is("attribute") || tokens.isAt("set")) {
            throw tokens.createUnsupportedError("ALTER TYPE of a type other than an enum");
        }
        if (tokens.accept("rename", "value")) {
            String label = tokens.expectString();
            tokens.expect("to");
            return new DdlStatement.RenameEnumLabel(name, label, tokens.expectString());
        }
        tokens.expect("add", "value");
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String label = tokens.expectString();
        boolean isBefore = tokens.isAt("before");
        String neighbor = tokens.acceptAny("before", "after") ? tokens.expectString() : null;
        return new DdlStatement.AddEnumLabel(name, label, ifNotExists, neighbor, isBefore);
    }

    private List<AlterTableAction> parseTableActions() {
        if (tokens.accept("rename")) {
            boolean isConstraint = !tokens.accept("column") && tokens.accept("constraint");
            String name = tokens.expectIdentifier();
            tokens.expect("to");
            String newName = tokens.expectIdentifier();
            return List.of(
                    isConstraint
                            ? new AlterTableAction.RenameConstraint(name, newName)
                            : new AlterTableAction.RenameColumn(name, newName));
        }
        List<AlterTableAction> actions = new ArrayList<>();
        do {
            if (tokens.peek(1).is("(") && tokens.acceptAny("set", "reset")) {
                elements.skipStorageParameters();
            } else if (tokens.isAtAny("enable", "disable") && tokens.peek(1).is("trigger")) {
                actions.add(parseTriggerAction());
            } else {
                actions.add(parseTableAction());
            }
        } while (tokens.accept(","));
        return List.copyOf(actions);
    }

    private AlterTableAction parseTriggerAction() {
        boolean isEnabled = tokens.next().is("enable");
        tokens.expect("trigger");
        boolean isAll = tokens.accept("all");
        return new AlterTableAction.SetTriggersEnabled(
                isAll || tokens.accept("user") ? null : tokens.expectIdentifier(), isAll, isEnabled);
    }

    private AlterTableAction parseTableAction() {
        boolean isNegated = tokens.accept("no", "force");
        if (isNegated
                || (tokens.isAtAny("enable", "disable", "force")
                        && tokens.peek(1).is("row"))) {
            String keyword = isNegated ? "force" : tokens.next().text();
            tokens.expect("row", "level", "security");
            return new AlterTableAction.SetRowSecurity(
                    keyword.equals("force"), !isNegated && !keyword.equals("disable"));
        }
        if (tokens.accept("replica", "identity")) {
            tokens.rejectAny("REPLICA IDENTITY ", "nothing", "using");
            return new AlterTableAction.SetReplicaIdentity(
                    tokens.expectAny("default", "full").equals("full"));
        }
        tokens.rejectAny(
                "ALTER TABLE ... ", "enable", "disable", "force", "no", "cluster", "set", "inherit", "of", "owner");
        tokens.reject("alter", "constraint");
        return switch (tokens.expectAny("add", "drop", "alter", "validate")) {
            case "add" -> parseAdd();
            case "drop" -> parseDrop();
            case "alter" -> parseAlterColumn();
            default -> {
                tokens.expect("constraint");
                yield new AlterTableAction.ValidateConstraint(tokens.expectIdentifier());
            }
        };
    }

    private AlterTableAction parseAdd() {
        if (elements.isAtTableConstraint()) {
            return new AlterTableAction.AddConstraint(elements.parseTableConstraint());
        }
        tokens.accept("column");
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        List<TableConstraint> constraints = new ArrayList<>();
        ColumnDefinition column = elements.parseColumn(constraints);
        return new AlterTableAction.AddColumn(column, List.copyOf(constraints), ifNotExists);
    }

    private AlterTableAction parseDrop() {
        boolean isConstraint = !tokens.accept("column") && tokens.accept("constraint");
        boolean ifExists = tokens.accept("if", "exists");
        String name = tokens.expectIdentifier();
        boolean cascade = ObjectCommandParser.parseCascade(tokens);
        return isConstraint
                ? new AlterTableAction.DropConstraint(name, ifExists, cascade)
                : new AlterTableAction.DropColumn(name, ifExists, cascade);
    }

    private AlterTableAction parseAlterColumn() {
        tokens.accept("column");
        String column = tokens.expectIdentifier();
        if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
            TypeName type = parser.types.parseTypeName();
            parser.expressions.skipCollation();
            return new AlterTableAction.SetType(
                    column, type, tokens.accept("using") ? parser.parseSourceExpression() : null);
        }
        if (tokens.accept("set", "default")) {
            return new AlterTableAction.SetDefault(column, parser.parseSourceExpression());
        }
        if (tokens.accept("set", "expression", "as")) {
            SourceExpression value = elements.parseParenthesizedExpression();
            if (!tokens.accept("not", "valid")) {
                throw tokens.createUnsupportedError("SET EXPRESSION without NOT VALID");
            }
            return new AlterTableAction.SetExpression(column, value, false);
        }
        if (tokens.accept("set", "(", "escrow")) {
            String value = tokens.accept("=") ? tokens.expectOptionValue().toLowerCase(Locale.ROOT) : "true";
            tokens.expect(")");
            return switch (value) {
                case "true", "on", "yes", "1" ->
                    new AlterTableAction.SetEscrow(column, AlterTableAction.SetEscrow.Value.TRUE);
                case "overwrite" -> new AlterTableAction.SetEscrow(column, AlterTableAction.SetEscrow.Value.OVERWRITE);
                case "unchecked" -> new AlterTableAction.SetEscrow(column, AlterTableAction.SetEscrow.Value.UNCHECKED);
                case "false", "off", "no", "0" ->
                    new AlterTableAction.SetEscrow(column, AlterTableAction.SetEscrow.Value.FALSE);
                default ->
                    throw new SqlException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "invalid value for option \"escrow\": " + value
                                    + "; expected true, false, unchecked or overwrite");
            };
        }
        if (tokens.accept("reset", "(", "escrow", ")")) {
            return new AlterTableAction.SetEscrow(column, AlterTableAction.SetEscrow.Value.FALSE);
        }
        if (tokens.accept("set", "not", "null")) {
            return new AlterTableAction.SetNotNull(column, true);
        }
        if (tokens.accept("add")) {
            return new AlterTableAction.AddIdentity(column, elements.parseIdentity());
        }
        if (!tokens.accept("drop")) {
            return parseAlterIdentity(column);
        }
        if (tokens.accept("default")) {
            return new AlterTableAction.SetDefault(column, null);
        }
        if (tokens.accept("identity")) {
            return new AlterTableAction.DropIdentity(column, tokens.accept("if", "exists"));
        }
        if (tokens.accept("expression")) {
            return new AlterTableAction.SetExpression(column, null, tokens.accept("if", "exists"));
        }
        tokens.expect("not", "null");
        return new AlterTableAction.SetNotNull(column, false);
    }

    private AlterTableAction parseAlterIdentity(String column) {
        Boolean isAlways = null;
        List<SequenceOption> options = new ArrayList<>();
        do {
            tokens.rejectAny("ALTER COLUMN ... ", "reset");
            if (!tokens.isAt("restart")) {
                tokens.expect("set");
            }
            tokens.rejectAny("ALTER COLUMN ... SET ", "statistics", "storage", "compression", "(");
            if (tokens.isAt("generated")) {
                isAlways = elements.parseIdentityMode();
            } else {
                options.add(new SequenceOptionParser(parser).parseOption());
            }
        } while (tokens.isAtAny("set", "restart"));
        return new AlterTableAction.AlterIdentity(column, isAlways, List.copyOf(options));
    }
}
