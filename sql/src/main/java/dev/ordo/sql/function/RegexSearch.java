package dev.ordo.sql.function;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.RegexAutomaton.Fragment;
import dev.ordo.sql.function.RegexAutomaton.Transition;
import java.util.BitSet;
import java.util.List;

/**
 * Runs a {@link RegexAutomaton} on one text, and selects among possible matches as PostgreSQL does: from left to right,
 * each part takes the longest or, if reluctant, the shortest substring with which the remaining parts still match.
 */
final class RegexSearch {
    private static final int MAX_STEP_COUNT = 1 << 30;
    private static final int STEPS_PER_CHARGE = 1 << 12;

    private final FunctionContext context;
    private final RegexAutomaton automaton;
    private final String text;
    private final int[] activeStates;
    private final int[] nextStates;
    private final int[] generationsByState;
    private int activeCount;
    private int generation;
    private int stepCount;

    private enum ScanMode {
        FORWARD,
        FORWARD_TO_FIRST,
        BACKWARD,
        BACKWARD_UNANCHORED
    }

    RegexSearch(FunctionContext context, RegexAutomaton automaton, String text) {
        this.context = context;
        this.automaton = automaton;
        this.text = text;
        this.activeStates = new int[automaton.successors.size()];
        this.nextStates = new int[activeStates.length];
        this.generationsByState = new int[activeStates.length];
    }

    /** Returns the indexes at which a match starts. */
    BitSet findMatchStarts() {
        return scanText(automaton.root, automaton.root.entry(), 0, text.length(), ScanMode.BACKWARD_UNANCHORED);
    }

    /** Returns the end of the match at start. */
    int findMatchEnd(int start) {
        Fragment root = automaton.root;
        ScanMode mode = root.tree().traits().isReluctant() ? ScanMode.FORWARD_TO_FIRST : ScanMode.FORWARD;
        return start + selectOffset(root, scanText(root, root.exit(), start, text.length(), mode));
    }

    /** Stores the start and end of group n of the match from start to end at the indexes 2n and 2n + 1 of bounds. */
    void assignGroups(int start, int end, int[] bounds) {
        assignGroups(automaton.root, start, end, bounds);
    }

    private void assignGroups(Fragment fragment, int start, int end, int[] bounds) {
        if (!fragment.tree().traits().hasGroup()) {
            return;
        }
        List<Fragment> children = fragment.children();
        switch (fragment.tree()) {
            case RegexTree.Atom _ -> {}
            case RegexTree.Group group -> {
                bounds[2 * group.number()] = start;
                bounds[2 * group.number() + 1] = end;
                assignGroups(children.getFirst(), start, end, bounds);
            }
            case RegexTree.Alternation _ -> {
                for (Fragment branch : children) {
                    if (findEnds(branch, start, end).get(end - start)) {
                        assignGroups(branch, start, end, bounds);
                        return;
                    }
                }
            }
            case RegexTree.Concatenation _ -> {
                int partStart = start;
                for (Fragment part : children.subList(0, children.size() - 1)) {
                    BitSet offsets = findEnds(part, partStart, end);
                    if (offsets.cardinality() > 1) {
                        offsets.and(scanText(fragment, part.exit(), partStart, end, ScanMode.BACKWARD));
                    }
                    int partEnd = partStart + selectOffset(part, offsets);
                    assignGroups(part, partStart, partEnd, bounds);
                    partStart = partEnd;
                }
                assignGroups(children.getLast(), partStart, end, bounds);
            }
            case RegexTree.Repetition repetition -> {
                Fragment body = children.getFirst();
                if (repetition.minCount() > 0) {
                    BitSet offsets = scanText(fragment, fragment.lastIterationState(), start, end, ScanMode.FORWARD);
                    offsets.and(scanText(body, body.entry(), start, end, ScanMode.BACKWARD));
                    assignGroups(body, start + selectOffset(fragment, offsets), end, bounds);
                } else if (start < end) {
                    assignGroups(body, findLastIteration(fragment, start, end), end, bounds);
                } else if (!body.tree().traits().isReluctant()
                        && findEnds(body, start, end).get(0)) {
                    assignGroups(body, start, end, bounds);
                }
            }
        }
    }

    /** Splits the match of a repetition with minCount 0 into non-empty iterations, and returns the start of the last. */
    private int findLastIteration(Fragment repetition, int start, int end) {
        List<Fragment> copies = repetition.children();
        BitSet remainderStarts = new BitSet();
        int iterationStart = start;
        for (int i = 0; ; i++) {
            if (i < copies.size()) {
                remainderStarts = scanText(repetition, copies.get(i).exit(), start, end, ScanMode.BACKWARD);
            }
            BitSet offsets = findEnds(copies.getFirst(), iterationStart, end);
            offsets.and(remainderStarts.get(iterationStart - start, iterationStart - start + offsets.length()));
            offsets.clear(0);
            int iterationEnd = iterationStart + selectOffset(copies.getFirst(), offsets);
            if (iterationEnd == end) {
                return iterationStart;
            }
            iterationStart = iterationEnd;
        }
    }

    private static int selectOffset(Fragment fragment, BitSet offsets) {
        if (offsets.isEmpty()) {
            throw new IllegalStateException("RE2/J found a match that the automaton rejects: " + fragment.tree());
        }
        return fragment.tree().traits().isReluctant() ? offsets.nextSetBit(0) : offsets.length() - 1;
    }

    private BitSet findEnds(Fragment fragment, int start, int end) {
        return scanText(fragment, fragment.exit(), start, end, ScanMode.FORWARD);
    }

    /** Runs fragment between start and end, and returns the offsets from start at which observedState is active. */
    private BitSet scanText(Fragment fragment, int observedState, int start, int end, ScanMode mode) {
        boolean isForward = mode == ScanMode.FORWARD || mode == ScanMode.FORWARD_TO_FIRST;
        List<List<Transition>> transitions = isForward ? automaton.successors : automaton.predecessors;
        int finalState = isForward ? fragment.exit() : fragment.entry();
        BitSet offsets = new BitSet();
        nextStates[0] = isForward ? fragment.entry() : fragment.exit();
        int nextCount = 1;
        for (int index = isForward ? start : end; nextCount > 0; ) {
            generation++;
            while (nextCount > 0) {
                activateState(nextStates[--nextCount]);
            }
            boolean hasCharacter = isForward ? index < end : index > start;
            int nextIndex = hasCharacter ? text.offsetByCodePoints(index, isForward ? 1 : -1) : index;
            while (activeCount > 0) {
                int state = activeStates[--activeCount];
                if (state == observedState) {
                    offsets.set(index - start);
                }
                if (state == finalState) {
                    continue;
                }
                for (Transition transition : transitions.get(state)) {
                    if (!transition.consumesCharacter()) {
                        if (transition.condition().isMet(text, index)) {
                            activateState(transition.target());
                        }
                    } else if (hasCharacter && transition.condition().isMet(text, Math.min(index, nextIndex))) {
                        nextStates[nextCount++] = transition.target();
                    }
                }
            }
            if (hasCharacter && mode == ScanMode.BACKWARD_UNANCHORED) {
                nextStates[nextCount++] = fragment.exit();
            }
            if (mode == ScanMode.FORWARD_TO_FIRST && !offsets.isEmpty()) {
                break;
            }
            index = nextIndex;
        }
        return offsets;
    }

    private void activateState(int state) {
        if (generationsByState[state] == generation) {
            return;
        }
        generationsByState[state] = generation;
        activeStates[activeCount++] = state;
        if (++stepCount % STEPS_PER_CHARGE == 0) {
            context.chargeWork(STEPS_PER_CHARGE);
            if (stepCount > MAX_STEP_COUNT) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED, "regular expression exceeds maxStepCount=" + MAX_STEP_COUNT);
            }
        }
    }
}
