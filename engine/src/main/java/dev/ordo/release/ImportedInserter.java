package dev.ordo.release;

import dev.ordo.release.api.ReleaseInserter;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.RowInserter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Inserts the rows of a COPY through the previous release, in one transaction. */
public record ImportedInserter(ReleaseInserter inserter) implements RowInserter {
    @Override
    public List<ResultColumn> getColumns() {
        return Conversions.importColumns(inserter.getColumns());
    }

    @Override
    public int getTableOid() {
        return inserter.getTableOid();
    }

    @Override
    public long getHeldBytes() {
        return inserter.getHeldBytes();
    }

    @Override
    public boolean canBeStaged() {
        return false;
    }

    @Override
    public boolean insertRow(@Nullable Object[] values) {
        return inserter.insertRow(Conversions.exportRow(values));
    }

    @Override
    public void finish() {
        inserter.finish();
    }
}
