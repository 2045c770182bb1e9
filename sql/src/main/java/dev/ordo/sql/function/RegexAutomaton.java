package dev.ordo.sql.function;

import com.google.re2j.Pattern;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** A Thompson NFA in which each subexpression can be run alone, forward or backward. RE2/J exposes neither. */
final class RegexAutomaton {
    private static final Condition ALWAYS = (_, _) -> true;

    /** A test of the character at index, or of the boundary before it. */
    interface Condition {
        boolean isMet(String text, int index);
    }

    record Transition(int target, boolean consumesCharacter, Condition condition) {}

    /**
     * The states of one subexpression.
     *
     * @param children for a repetition, the copies of its body; the last copy of an unbounded one loops
     * @param lastIterationState for a repetition, the state that is active wherever its last iteration can start
     */
    record Fragment(RegexTree tree, int entry, int exit, List<Fragment> children, int lastIterationState) {}

    final List<List<Transition>> successors = new ArrayList<>();
    final List<List<Transition>> predecessors = new ArrayList<>();
    final Fragment root;

    private final Map<String, IntPredicate> predicatesByToken = new HashMap<>();
    private final Function<String, Pattern> tokenCompiler;
    private final boolean isMultiline;

    RegexAutomaton(RegexTree tree, Function<String, Pattern> tokenCompiler, boolean isMultiline) {
        this.tokenCompiler = tokenCompiler;
        this.isMultiline = isMultiline;
        this.root = addFragment(tree);
    }

    private int addState() {
        successors.add(new ArrayList<>(2));
        predecessors.add(new ArrayList<>(2));
        return successors.size() - 1;
    }

    private void addTransition(int source, int target, boolean consumesCharacter, Condition condition) {
        successors.get(source).add(new Transition(target, consumesCharacter, condition));
        predecessors.get(target).add(new Transition(source, consumesCharacter, condition));
    }

    private void addEpsilon(int source, int target) {
        addTransition(source, target, false, ALWAYS);
    }

    /** Adds tree after the state source, appends its fragment to children, and returns its exit. */
    private int addChild(RegexTree tree, int source, List<Fragment> children) {
        Fragment child = addFragment(tree);
        children.add(child);
        addEpsilon(source, child.entry);
        return child.exit;
    }

    private Fragment addFragment(RegexTree tree) {
        int entry = addState();
        int exit = addState();
        int lastIterationState = tree instanceof RegexTree.Repetition ? addState() : -1;
        List<Fragment> children = new ArrayList<>();
        int state = entry;
        switch (tree) {
            case RegexTree.Atom atom -> addAtom(atom.token(), entry, exit);
            case RegexTree.Group group -> addEpsilon(addChild(group.body(), entry, children), exit);
            case RegexTree.Alternation alternation ->
                alternation.branches().forEach(branch -> addEpsilon(addChild(branch, entry, children), exit));
            case RegexTree.Concatenation concatenation -> {
                for (RegexTree part : concatenation.parts()) {
                    state = addChild(part, state, children);
                }
                addEpsilon(state, exit);
            }
            case RegexTree.Repetition(RegexTree body, int minCount, int maxCount, RegexTree.Traits _) -> {
                int copyCount = maxCount == RegexTree.UNBOUNDED ? Math.max(1, minCount) : maxCount;
                for (int i = 0; i < copyCount; i++) {
                    if (i >= minCount) {
                        addEpsilon(state, exit);
                    }
                    if (i >= minCount - 1) {
                        addEpsilon(state, lastIterationState);
                    }
                    state = addChild(body, state, children);
                }
                if (maxCount == RegexTree.UNBOUNDED) {
                    addEpsilon(state, children.getLast().entry);
                    addEpsilon(state, lastIterationState);
                }
                addEpsilon(state, exit);
            }
        }
        return new Fragment(tree, entry, exit, List.copyOf(children), lastIterationState);
    }

    private void addAtom(String token, int entry, int exit) {
        Condition assertion = switch (token) {
            case "^" -> (text, index) -> index == 0 || (isMultiline && text.charAt(index - 1) == '\n');
            case "$" -> (text, index) -> index == text.length() || (isMultiline && text.charAt(index) == '\n');
            case "\\A" -> (_, index) -> index == 0;
            case "\\Z", "\\z" -> (text, index) -> index == text.length();
            case "\\y" -> RegexAutomaton::isWordBoundary;
            case "\\Y" -> (text, index) -> !isWordBoundary(text, index);
            default -> null;
        };
        if (assertion != null) {
            addTransition(entry, exit, false, assertion);
        } else {
            IntPredicate predicate = predicatesByToken.computeIfAbsent(token, this::compilePredicate);
            addTransition(entry, exit, true, (text, index) -> predicate.test(text.codePointAt(index)));
        }
    }

    private IntPredicate compilePredicate(String token) {
        Pattern pattern = tokenCompiler.apply(token);
        boolean[] asciiMatches = new boolean[128];
        for (int c = 0; c < asciiMatches.length; c++) {
            asciiMatches[c] = pattern.matches(Character.toString(c));
        }
        return c -> c < asciiMatches.length ? asciiMatches[c] : pattern.matches(Character.toString(c));
    }

    private static boolean isWordBoundary(String text, int index) {
        return (index > 0 && isWordCharacter(text.codePointBefore(index)))
                != (index < text.length() && isWordCharacter(text.codePointAt(index)));
    }

    private static boolean isWordCharacter(int codePoint) {
        return codePoint == '_' || Character.isLetterOrDigit(codePoint);
    }
}
