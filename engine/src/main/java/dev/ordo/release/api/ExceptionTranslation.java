package dev.ordo.release.api;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Turns the SQL errors of one release into those of the other, wherever a call crosses the boundary. */
public final class ExceptionTranslation {
    private ExceptionTranslation() {}

    /** Returns a proxy that passes the exceptions of target through translator. So do the interfaces of this package that it returns. */
    public static <T> T wrapTarget(Class<T> type, Object target, UnaryOperator<RuntimeException> translator) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object result;
                    try {
                        result = method.invoke(target, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause() instanceof RuntimeException failure
                                ? translator.apply(failure)
                                : Objects.requireNonNull(e.getCause());
                    }
                    Class<?> resultType = method.getReturnType();
                    return result != null
                                    && resultType.isInterface()
                                    && !resultType.isSealed()
                                    && resultType.getPackageName().equals(type.getPackageName())
                            ? wrapTarget(resultType, result, translator)
                            : result;
                }));
    }
}
