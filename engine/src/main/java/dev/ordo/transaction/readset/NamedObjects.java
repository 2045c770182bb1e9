package dev.ordo.transaction.readset;

import com.google.common.collect.Iterables;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogCodec;
import dev.ordo.sql.catalog.CatalogObject;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.type.SqlType;
import dev.ordo.transaction.participant.Participants;
import dev.ordo.transaction.participant.TransactionParticipant;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on the catalog objects that a transaction's statements have used: those whose name or oid occurs in a
 * statement, or in the definition of another such object.
 */
public final class NamedObjects implements TransactionParticipant {
    private static final int MAX_TEXT_LENGTH = 64 << 10;
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}_]+");

    /** Unicode escapes hide names. */
    private static final Pattern HIDDEN_NAME = Pattern.compile("(?i)u&");

    private record Source(String text, List<SqlType> parameterTypes) {}

    private final List<Source> statements = new ArrayList<>();
    private final Set<Source> dynamicStatements = new HashSet<>();
    private long textLength;

    public static NamedObjects of(Participants participants) {
        NamedObjects known = participants.find(NamedObjects.class);
        return known != null ? known : participants.add(new NamedObjects());
    }

    public void addStatement(PreparedSql statement) {
        textLength += statement.getText().length();
        if (textLength <= MAX_TEXT_LENGTH) {
            statements.add(new Source(statement.getText(), statement.getParameterTypes()));
        }
    }

    public void addDynamicSql(String text) {
        if (textLength <= MAX_TEXT_LENGTH && dynamicStatements.add(new Source(text, List.of()))) {
            textLength += text.length();
        }
    }

    /** Returns whether the statements have the same objects in both catalogs. */
    public boolean areUnchanged(Catalog before, Catalog after) {
        Set<CatalogObject> objects = findObjects(before);
        return objects != null
                && objects.equals(findObjects(after))
                && (objects.isEmpty() || after.getObjects(Role.class).containsAll(before.getObjects(Role.class)));
    }

    /** Returns null if they are unknown. */
    private @Nullable Set<CatalogObject> findObjects(Catalog catalog) {
        if (textLength > MAX_TEXT_LENGTH) {
            return null;
        }
        Set<String> words = new HashSet<>();
        for (Source statement : Iterables.concat(statements, dynamicStatements)) {
            if (HIDDEN_NAME.matcher(statement.text()).find()) {
                return null;
            }
            words.addAll(listWords(statement.text()));
            statement
                    .parameterTypes()
                    .forEach(
                            type -> words.add(Integer.toString(type.scalarType().oid())));
        }
        Set<CatalogObject> objects = new HashSet<>();
        for (int knownCount = -1; knownCount < objects.size(); ) {
            knownCount = objects.size();
            for (CatalogObject object : catalog.getObjects(CatalogObject.class)) {
                boolean isNamed = words.contains(Integer.toString(object.oid()))
                        || (object instanceof SchemaObject named && words.containsAll(listWords(named.name())));
                if (isNamed && !(object instanceof SystemRelation) && objects.add(object)) {
                    if (object instanceof Routine routine
                            && HIDDEN_NAME.matcher(routine.body()).find()) {
                        return null;
                    }
                    if (object instanceof SchemaObject owner) {
                        owner.listTrees()
                                .forEach(tree -> tree.getDependencies()
                                        .forEach(dependency -> words.add(Integer.toString(dependency.oid()))));
                    }
                    String json = new String(CatalogCodec.encode(object), StandardCharsets.UTF_8);
                    words.addAll(listWords(json + " " + json.replaceAll("\\\\.", " ")));
                }
            }
        }
        return objects;
    }

    private static List<String> listWords(String text) {
        return WORD.matcher(text.toLowerCase(Locale.ROOT))
                .results()
                .map(MatchResult::group)
                .toList();
    }
}
