package dev.ordo.sql.ast;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Searches syntax trees. It uses reflection, so it suits DDL but not the execution of queries. */
public final class SyntaxTrees {
    private SyntaxTrees() {}

    /** Returns the nodes of {@code nodeClass} in {@code tree}, parents before their children. */
    public static <T> List<T> findAll(Object tree, Class<T> nodeClass) {
        List<T> nodes = new ArrayList<>();
        collectNodes(tree, nodeClass, nodes);
        return nodes;
    }

    private static <T> void collectNodes(@Nullable Object node, Class<T> nodeClass, List<T> nodes) {
        if (nodeClass.isInstance(node)) {
            nodes.add(nodeClass.cast(node));
        }
        if (node instanceof List<?> children) {
            children.forEach(child -> collectNodes(child, nodeClass, nodes));
        } else if (node instanceof Record) {
            for (RecordComponent component : node.getClass().getRecordComponents()) {
                try {
                    collectNodes(component.getAccessor().invoke(node), nodeClass, nodes);
                } catch (ReflectiveOperationException e) {
                    throw new LinkageError("cannot read the component " + component, e);
                }
            }
        }
    }
}
