package dev.ordo.sql.ddl;

import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates and alters publications. */
final class PublicationCommands {
    private final DdlContext context;

    PublicationCommands(DdlContext context) {
        this.context = context;
    }

    void createPublication(DdlStatement.CreatePublication statement) {

        context.access.checkDatabaseCreatePrivilege();
        if (statement.hasAllTables()) {
            context.access.checkSuperuser("create a publication FOR ALL TABLES");
        }
        checkNameUnused(statement.name());
        context.editor.put(new Publication(
                context.editor.allocateOid(),
                statement.name(),
                context.access.getRole().oid(),
                statement.hasAllTables(),
                statement.tables().stream()
                        .map(this::getOwnedTableOid)
                        .distinct()
                        .toList(),
                parseOperations(statement.operations(), List.of(Publication.Operation.values()))));
    }

    void alterTables(DdlStatement.AlterPublicationTables statement) {
        Publication publication = getOwnedPublication(statement.name());
        if (publication.hasAllTables()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "publication \"%s\" is defined as FOR ALL TABLES".formatted(publication.name()));
        }
        Set<Integer> tableOids =
                new LinkedHashSet<>(statement.action().equals("set") ? List.of() : publication.tableOids());
        for (QualifiedName name : statement.tables()) {
            if (statement.action().equals("drop")) {
                if (!tableOids.remove(context.getTable(name).oid())) {
                    throw new SqlException(
                            SqlState.UNDEFINED_OBJECT,
                            "table \"%s\" is not in publication \"%s\"".formatted(name, publication.name()));
                }
            } else if (!tableOids.add(getOwnedTableOid(name))
                    && statement.action().equals("add")) {
                throw new SqlException(
                        SqlState.DUPLICATE_OBJECT,
                        "table \"%s\" is already in publication \"%s\"".formatted(name, publication.name()));
            }
        }
        context.editor.put(publication.withContent(tableOids, publication.operations()));
    }

    void alterParameters(DdlStatement.AlterPublicationParameters statement) {
        Publication publication = getOwnedPublication(statement.name());
        context.editor.put(publication.withContent(
                publication.tableOids(), parseOperations(statement.operations(), publication.operations())));
    }

    void renamePublication(Publication publication, String newName) {
        checkNameUnused(newName);
        context.editor.put(publication.withNameAndOwner(newName, publication.ownerOid()));
    }

    /** Removes a table that is being dropped from all publications. */
    void removeTable(int tableOid) {
        for (Publication publication : context.getCatalog().getObjects(Publication.class)) {
            Set<Integer> tableOids = new LinkedHashSet<>(publication.tableOids());
            if (tableOids.remove(tableOid)) {
                context.editor.put(publication.withContent(tableOids, publication.operations()));
            }
        }
    }

    void setIdentity(Table table, boolean isFull) {

        context.editor.put(table.withFullIdentity(isFull));
    }

    void checkOwner(Publication publication) {
        if (!context.access.canActAs(publication.ownerOid())) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of publication " + publication.name());
        }
    }

    private Publication getOwnedPublication(String name) {
        Publication publication = Publication.getByName(context.getCatalog(), name);
        checkOwner(publication);
        return publication;
    }

    private int getOwnedTableOid(QualifiedName name) {
        Table table = context.getTable(name);
        context.access.checkOwner(table);
        return table.oid();
    }

    private void checkNameUnused(String name) {
        if (Publication.findByName(context.getCatalog(), name) != null) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "publication \"%s\" already exists".formatted(name));
        }
    }

    private static List<Publication.Operation> parseOperations(
            @Nullable String text, List<Publication.Operation> defaults) {
        if (text == null) {
            return defaults;
        }
        return Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(text)
                .map(name -> Enums.getIfPresent(Publication.Operation.class, name.toUpperCase(Locale.ROOT))
                        .toJavaUtil()
                        .orElseThrow(() -> new SqlException(
                                SqlState.SYNTAX_ERROR,
                                "publish has \"%s\", which is not insert, update, delete or truncate".formatted(name))))
                .distinct()
                .toList();
    }
}
