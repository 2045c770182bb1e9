package dev.ordo.sql.bound;

import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds what a bound tree refers to. DROP, ALTER and pg_depend all use this one set. */
public final class Dependencies {
    /** Lower oids are those of built-in objects, which cannot be dropped. */
    private static final int FIRST_USER_OID = 16_384;

    private final Set<Dependency> dependencies = new LinkedHashSet<>();

    private Dependencies() {}

    /** Returns the user-defined objects and columns in tree, without duplicates, in the order of their first use. */
    public static List<Dependency> of(Object tree) {
        Dependencies collector = new Dependencies();
        BoundTrees.forEachNode(tree, collector::visitNode);
        return List.copyOf(collector.dependencies);
    }

    private void visitNode(Object node) {
        switch (node) {
            case BoundExpression.ColumnReference column -> add(column.relationOid(), column.columnId());
            case BoundExpression.FieldSelection field -> add(field.relationOid(), field.columnId());
            case BoundExpression.RoutineCall call -> {
                add(call.routineOid(), 0);
                if (call.type().findRelationOid() == 0) {
                    call.type().fields().forEach(field -> addType(field.type()));
                }
            }
            case BoundExpression.Constant constant -> addConstant(constant);
            case BoundExpression.Cast cast -> addConstructedType(cast.type());
            case BoundExpression.Call call -> addType(call.type());
            case BoundExpression.WholeRow row when row.type().findRelationOid() == 0 -> addConstructedType(row.type());
            case BoundExpression.Row row -> addConstructedType(row.type());
            case BoundExpression.ArrayConstructor array -> addType(array.type());
            case BoundFromItem.RelationRange range -> add(range.relationOid(), 0);
            case BoundQuery.Select select -> select.groupingKeyOids().forEach(oid -> add(oid, 0));
            case BoundStatement.Target target -> add(target.relationOid(), target.columnId());
            case BoundStatement.OnConflict conflict -> add(conflict.constraintOid(), 0);
            case Dependency dependency -> add(dependency.oid(), dependency.columnId());
            default -> {}
        }
    }

    private void addConstant(BoundExpression.Constant constant) {
        SqlType type = constant.type();
        Object value = constant.value();
        if (value == null) {
            addType(type);
            return;
        }
        addConstructedType(type);
        if (TextFormat.isRegType(type.scalarType())) {
            for (Object element : type.isArray() ? (List<?>) value : List.of(value)) {
                if (element instanceof Long oid) {
                    add(oid.intValue(), 0);
                }
            }
        }
    }

    /** A row that is built from a list of values has them by position, so it depends on each column of its row type. */
    private void addConstructedType(SqlType type) {
        addType(type);
        type.scalarType().fields().forEach(field -> add(field.relationOid(), field.columnId()));
    }

    private void addType(SqlType type) {
        SqlType scalarType = type.scalarType();
        if (scalarType.findRelationOid() != 0) {
            add(scalarType.findRelationOid(), 0);
        } else {
            add(scalarType.oid(), 0);
            scalarType.fields().forEach(field -> addType(field.type()));
        }
    }

    private void add(int oid, int columnId) {
        if (oid >= FIRST_USER_OID) {
            dependencies.add(new Dependency(oid, columnId));
        }
    }
}
