package dev.ordo.session.output;

/** The format codes of parameters or result columns: one for all values, or one for each. */
public record Formats(boolean[] binaryFlags) {
    public static final Formats TEXT = new Formats(new boolean[] {false});
    public static final Formats BINARY = new Formats(new boolean[] {true});

    /** Returns whether one format applies to any number of values. */
    public boolean isUniform() {
        return binaryFlags.length == 1;
    }

    public boolean isBinary(int index) {
        return binaryFlags[isUniform() ? 0 : index];
    }

    /** Returns whether there is a format for each of {@code valueCount} values, and none to spare. */
    public boolean covers(int valueCount) {
        return isUniform() || binaryFlags.length == valueCount;
    }
}
