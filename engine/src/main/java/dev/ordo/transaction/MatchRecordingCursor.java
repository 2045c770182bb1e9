package dev.ordo.transaction;

import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.statemachine.Replayer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The cursor of a filtered scan at the origin. It collects the keys that satisfy the condition. */
final class MatchRecordingCursor implements KeyValueCursor {
    private final KeyValueCursor rows;
    private final Consumer<List<byte[]>> matchListener;
    private final List<byte[]> matchedKeys = new ArrayList<>();

    /** If the whole range is read and replay could process its matches, matchListener gets them once rows is closed. */
    MatchRecordingCursor(KeyValueCursor rows, Consumer<List<byte[]>> matchListener) {
        this.rows = rows;
        this.matchListener = matchListener;
    }

    @Override
    public boolean next() {
        if (rows.next()) {
            return true;
        }
        rows.close();
        if (matchedKeys.size() <= Replayer.MAX_ROW_COUNT) {
            matchListener.accept(matchedKeys);
        }
        return false;
    }

    @Override
    public byte[] getKey() {
        return rows.getKey();
    }

    @Override
    public byte[] getValue() {
        return rows.getValue();
    }

    @Override
    public void markMatch() {
        if (matchedKeys.size() <= Replayer.MAX_ROW_COUNT) {
            matchedKeys.add(rows.getKey());
        }
    }

    @Override
    public void close() {
        rows.close();
    }
}
