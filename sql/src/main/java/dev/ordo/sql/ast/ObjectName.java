package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A catalog object as DROP, ALTER, COMMENT and GRANT name it.
 *
 * @param name the object, or the table of a column, constraint or trigger
 * @param memberName the column, constraint or trigger
 * @param argumentTypes a function's input types, if the statement lists them
 */
public record ObjectName(
        Kind kind,
        QualifiedName name,
        @Nullable String memberName,
        @Nullable List<TypeName> argumentTypes) {
    /** The role name that stands for CURRENT_USER. No identifier is empty. */
    public static final String CURRENT_ROLE = "";

    public ObjectName(Kind kind, QualifiedName name) {
        this(kind, name, null, null);
    }

    /** The kinds of object, each named as its SQL keyword. */
    public enum Kind {
        TABLE,
        INDEX,
        VIEW,
        MATERIALIZED_VIEW,
        SEQUENCE,
        SCHEMA,
        TYPE,
        FUNCTION,
        PROCEDURE,
        /** A function or a procedure. */
        ROUTINE,
        ROLE,
        PUBLICATION,
        COLUMN,
        CONSTRAINT,
        TRIGGER,
        DATABASE,
        EXTENSION;

        @Override
        public String toString() {
            return name().replace('_', ' ');
        }
    }
}
