package dev.ordo.sql.bound;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches and copies bound trees through the components of their records, so that a new kind of node needs no visitor. A node is
 * a record of this package. A tree is a node or a list of trees.
 */
public final class BoundTrees {
    /** The accessors of a record, of which those at childIndexes return trees. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Layout(Constructor<?> constructor, Method[] accessors, int[] childIndexes) {}

    private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            RecordComponent[] components = type.getRecordComponents();
            Class<?>[] types =
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
            try {
                return new Layout(
                        type.getConstructor(types),
                        Arrays.stream(components)
                                .map(RecordComponent::getAccessor)
                                .toArray(Method[]::new),
                        IntStream.range(0, types.length)
                                .filter(i -> types[i] == List.class || (isInPackage(types[i]) && !types[i].isEnum()))
                                .toArray());
            } catch (NoSuchMethodException e) {
                throw new LinkageError("no public constructor in " + type, e);
            }
        }
    };

    private BoundTrees() {}

    /** Returns the nodes of nodeClass in tree, parents before their children. */
    public static <T> List<T> findAll(@Nullable Object tree, Class<T> nodeClass) {
        List<T> nodes = new ArrayList<>();
        forEachNode(tree, node -> {
            if (nodeClass.isInstance(node)) {
                nodes.add(nodeClass.cast(node));
            }
        });
        return nodes;
    }

    /**
     * Passes the nodes of tree to action, parents before their children. It skips the queries of expanded views, which can be
     * exponentially many.
     */
    public static void forEachNode(@Nullable Object tree, Consumer<Object> action) {
        forEachRoot(tree, node -> {
            action.accept(node);
            if (!(node instanceof BoundFromItem.ExpandedView)) {
                forEachChild(node, child -> forEachNode(child, action));
            }
        });
    }

    /** Passes the nodes directly under node to action. */
    public static void forEachChild(Object node, Consumer<Object> action) {
        Layout layout = LAYOUTS.get(node.getClass());
        for (int index : layout.childIndexes) {
            forEachRoot(readComponent(node, layout.accessors[index]), action);
        }
    }

    private static void forEachRoot(@Nullable Object tree, Consumer<Object> action) {
        if (tree instanceof List<?> list) {
            list.forEach(element -> forEachRoot(element, action));
        } else if (tree instanceof Record && isInPackage(tree.getClass())) {
            action.accept(tree);
        }
    }

    /** Returns tree with each node replaced by the result of mapper, children before their parents. Unchanged parts are shared. */
    public static <T> T transform(T tree, UnaryOperator<Object> mapper) {
        return mapRoots(tree, node -> mapper.apply(mapChildren(node, child -> transform(child, mapper))));
    }

    @SuppressWarnings({"unchecked", "ReferenceEquality"})
    private static <T> T mapRoots(T tree, UnaryOperator<Object> mapper) {
        if (tree instanceof List<?> list) {
            List<Object> copy = null;
            for (int i = 0; i < list.size(); i++) {
                Object element = mapRoots(list.get(i), mapper);
                if (element != list.get(i)) {
                    copy = copy != null ? copy : new ArrayList<>(list);
                    copy.set(i, element);
                }
            }
            return copy == null ? tree : (T) List.copyOf(copy);
        }
        return tree instanceof Record && isInPackage(tree.getClass()) ? (T) mapper.apply(tree) : tree;
    }

    /** Returns node with each node directly under it replaced by the result of mapper. */
    @SuppressWarnings("ReferenceEquality")
    public static Object mapChildren(Object node, UnaryOperator<Object> mapper) {
        Layout layout = LAYOUTS.get(node.getClass());
        @Nullable Object[] components = null;
        for (int index : layout.childIndexes) {
            Object child = readComponent(node, layout.accessors[index]);
            Object replacement = child == null ? null : mapRoots(child, mapper);
            if (replacement != child) {
                components = components != null ? components : readComponents(node, layout);
                components[index] = replacement;
            }
        }
        try {
            return components == null ? node : layout.constructor.newInstance(components);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("a replaced child does not fit " + node.getClass(), e);
        }
    }

    private static @Nullable Object[] readComponents(Object node, Layout layout) {
        @Nullable Object[] components = new Object[layout.accessors.length];
        for (int i = 0; i < components.length; i++) {
            components[i] = readComponent(node, layout.accessors[i]);
        }
        return components;
    }

    private static @Nullable Object readComponent(Object node, Method accessor) {
        try {
            return accessor.invoke(node);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call " + accessor, e);
        }
    }

    private static boolean isInPackage(Class<?> type) {
        return type.getPackageName().equals(BoundTrees.class.getPackageName());
    }
}
