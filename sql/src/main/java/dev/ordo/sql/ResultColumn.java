package dev.ordo.sql;

import dev.ordo.sql.type.SqlType;

/** A column of a result. tableOid and columnId identify the table column that it copies, or are 0. */
public record ResultColumn(String name, SqlType type, int tableOid, int columnId) {
    public ResultColumn(String name, SqlType type) {
        this(name, type, 0, 0);
    }
}
