package dev.ordo.acceptance.serial.features;

import java.util.List;
import java.util.SplittableRandom;

/** The seeded random choices of one client, and its marker ids. */
public final class Choices {
    private final SplittableRandom random;
    private final String schemaName;
    private int nextMarker;

    public Choices(SplittableRandom random, String schemaName, int firstMarker) {
        this.schemaName = schemaName;
        this.random = random;
        this.nextMarker = firstMarker;
    }

    /** Returns the name of the client's schema, which is also the prefix of its roles and other schemas. */
    String getSchemaName() {
        return schemaName;
    }

    public String getSearchPath() {
        return schemaName + "," + schemaName + "_base";
    }

    /** Returns a number from 1 to {@code max}, inclusive. */
    public int chooseNumber(int max) {
        return random.nextInt(max) + 1;
    }

    public boolean isChosen(int percent) {
        return chooseNumber(100) <= percent;
    }

    public <T> T chooseFrom(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    @SafeVarargs
    public final <T> T chooseOne(T... options) {
        return options[random.nextInt(options.length)];
    }

    /** Returns a new id for the table {@code markers}, whose rows show which transactions committed, and in which order. */
    public int allocateMarker() {
        return nextMarker++;
    }

    public int getNextMarker() {
        return nextMarker;
    }
}
