package dev.ordo.changestream.pgoutput;

import dev.ordo.changestream.pgoutput.ReplicationCommand.SnapshotAction;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.parser.TokenStream;
import dev.ordo.sql.type.Lsns;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Parses a {@link ReplicationCommand}. */
public final class ReplicationParser {
    private static final Pattern COMMAND_START = Pattern.compile(
            "(?i)\\s*(IDENTIFY_SYSTEM|(CREATE|DROP|READ|ALTER)_REPLICATION_SLOT|START_REPLICATION|BASE_BACKUP|TIMELINE_HISTORY)\\b");

    /** A position is not a token of SQL, so it is quoted first. */
    private static final Pattern POSITION = Pattern.compile("(?i)(\\bLOGICAL\\s+)(\\p{XDigit}+/\\p{XDigit}+)");

    private final TokenStream tokens;

    private ReplicationParser(String text) {
        tokens = new TokenStream(POSITION.matcher(text).replaceFirst("$1'$2'"));
    }

    public static boolean isCommand(String text) {
        return COMMAND_START.matcher(text).lookingAt();
    }

    public static ReplicationCommand parseCommand(String text) {
        ReplicationParser parser = new ReplicationParser(text);
        TokenStream tokens = parser.tokens;
        String keyword = tokens.next().text();
        ReplicationCommand command = switch (keyword) {
            case "identify_system" -> new ReplicationCommand.IdentifySystem();
            case "create_replication_slot" -> parser.parseCreateSlot();
            case "drop_replication_slot" ->
                new ReplicationCommand.DropSlot(tokens.expectLabel(), tokens.accept("wait"));
            case "start_replication" -> parser.parseStartReplication();
            default -> throw SqlException.unsupported(keyword.toUpperCase(Locale.ROOT));
        };
        tokens.accept(";");
        expectEnd(tokens);
        return command;
    }

    private ReplicationCommand parseCreateSlot() {
        String slotName = tokens.expectLabel();
        boolean isTemporary = tokens.accept("temporary");
        expectLogicalKeyword("logical");
        String pluginName = tokens.expectLabel();
        String defaultAction =
                tokens.accept("use_snapshot") ? "use" : tokens.accept("noexport_snapshot") ? "nothing" : "export";
        tokens.accept("export_snapshot");
        tokens.rejectAny("", "two_phase");
        String action = parseOptions(Set.of("snapshot", "two_phase")).getOrDefault("snapshot", defaultAction);
        return new ReplicationCommand.CreateSlot(
                slotName,
                isTemporary,
                pluginName,
                switch (action) {
                    case "export" -> SnapshotAction.EXPORT;
                    case "use" -> SnapshotAction.USE;
                    case "nothing" -> SnapshotAction.NOTHING;
                    default ->
                        throw SqlException.invalidParameter(
                                "snapshot='%s' is not export, use or nothing".formatted(action));
                });
    }

    /** No transaction is sent before its commit, and the options messages and origin have no effect. */
    private ReplicationCommand parseStartReplication() {
        expectLogicalKeyword("slot");
        String slotName = tokens.expectLabel();
        expectLogicalKeyword("logical");
        long position = Lsns.parse(tokens.expectString());
        Map<String, String> options = parseOptions(Set.of(
                "proto_version",
                "publication_names",
                "binary",
                "messages",
                "streaming",
                "origin",
                "two_phase",
                "ddl_messages",
                "stop_at_ddl"));
        if (!options.getOrDefault("proto_version", "").matches("[1-3]")) {
            throw SqlException.invalidParameter("the option proto_version must be 1, 2 or 3");
        }
        String names = options.getOrDefault("publication_names", "");
        if (names.isBlank()) {
            throw SqlException.invalidParameter("the option publication_names is missing");
        }
        TokenStream nameTokens = new TokenStream(names);
        List<String> publicationNames = nameTokens.parseList(nameTokens::expectLabel);
        expectEnd(nameTokens);
        return new ReplicationCommand.StartReplication(
                slotName,
                position,
                publicationNames,
                isOn(options, "binary"),
                isOn(options, "ddl_messages"),
                !options.containsKey("stop_at_ddl") || isOn(options, "stop_at_ddl"));
    }

    private Map<String, String> parseOptions(Set<String> knownNames) {
        Map<String, String> options = new HashMap<>();
        if (tokens.accept("(")) {
            do {
                String name = tokens.expectLabel();
                String value = tokens.isAtAny(",", ")") ? "on" : tokens.next().text();
                if (!knownNames.contains(name) || options.put(name, value) != null) {
                    throw SqlException.invalidParameter("the option %s is unknown or repeated".formatted(name));
                }
            } while (tokens.accept(","));
            tokens.expect(")");
        }
        if (isOn(options, "two_phase")) {
            throw SqlException.unsupported("TWO_PHASE");
        }
        return options;
    }

    private void expectLogicalKeyword(String keyword) {
        if (!tokens.accept(keyword)) {
            throw SqlException.unsupported("physical replication");
        }
    }

    private static boolean isOn(Map<String, String> options, String name) {
        return (Boolean) TextFormat.parse(Types.BOOL, options.getOrDefault(name, "off"), ConstantContext.INSTANCE);
    }

    private static void expectEnd(TokenStream tokens) {
        if (tokens.peek().kind() != Token.Kind.END) {
            throw tokens.createSyntaxError();
        }
    }
}
