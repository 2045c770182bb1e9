package dev.ordo.transaction.statement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions and relations that the site implements for the SQL engine. Both run on a worker. */
public interface SiteCalls {
    @Nullable
    Object callFunction(String name, Object[] arguments, OriginContext context);

    List<@Nullable Object[]> readRelation(String name, OriginContext context);
}
