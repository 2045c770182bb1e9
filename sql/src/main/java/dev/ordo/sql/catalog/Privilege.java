package dev.ordo.sql.catalog;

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

    private final char abbreviation;

    Privilege(char abbreviation) {
        this.abbreviation = abbreviation;
    }

    /** Returns the letter in an access control list. */
    public char abbreviation() {
        return abbreviation;
    }
}
