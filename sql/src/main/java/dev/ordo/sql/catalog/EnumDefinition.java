package dev.ordo.sql.catalog;

import dev.ordo.sql.type.EnumLabel;
import dev.ordo.sql.type.SqlType;
import java.util.List;

/** An enum type. {@code labels} are in sort order. */
public record EnumDefinition(ObjectHeader header, int arrayOid, List<EnumLabel> labels) implements SchemaObject {
    /** Returns the type of the enum's values. */
    public SqlType toType() {
        return SqlType.createEnum(oid(), arrayOid, name(), labels);
    }

    @Override
    public EnumDefinition withHeader(ObjectHeader newHeader) {
        return new EnumDefinition(newHeader, arrayOid, labels);
    }
}
