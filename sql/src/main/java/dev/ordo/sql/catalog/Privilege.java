package dev.ordo.sql.catalog;

import java.util.List;

/** The privileges of GRANT, in the order in which access control lists show them. */
public enum Privilege {
    INSERT('a'),
    SELECT('r'),
    UPDATE('w'),
    DELETE('d'),
    TRUNCATE('D'),
    REFERENCES('x'),
    TRIGGER('t'),
    EXECUTE('X'),
    USAGE('U'),
    CREATE('C');

    public static final List<Privilege> TABLE_PRIVILEGES =
            List.of(INSERT, SELECT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER);
    public static final List<Privilege> SEQUENCE_PRIVILEGES = List.of(SELECT, UPDATE, USAGE);
    public static final List<Privilege> SCHEMA_PRIVILEGES = List.of(USAGE, CREATE);

    private final char abbreviation;

    Privilege(char abbreviation) {
        this.abbreviation = abbreviation;
    }

    /** Returns the privileges that {@code object} can have. */
    public static List<Privilege> getApplicable(SchemaObject object) {
        return switch (object) {
            case Sequence _ -> SEQUENCE_PRIVILEGES;
            case Relation _ -> TABLE_PRIVILEGES;
            case Routine _ -> List.of(EXECUTE);
            case EnumDefinition _ -> List.of(USAGE);
        };
    }

    /** Returns the letter in an access control list. */
    public char abbreviation() {
        return abbreviation;
    }
}
