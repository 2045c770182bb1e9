package dev.ordo.sql.function;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.ordo.sql.error.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The syntax tree of a regular expression, with the greediness that PostgreSQL assigns to each subexpression. */
sealed interface RegexTree {
    int UNBOUNDED = -1;

    Traits traits();

    enum Greediness {
        NONE,
        GREEDY,
        RELUCTANT
    }

    /** The properties of a subexpression. isMixed is true if it has both greedy and reluctant parts. */
    record Traits(Greediness greediness, boolean isMixed, boolean hasGroup) {
        static final Traits NONE = new Traits(Greediness.NONE, false, false);
        static final Traits GREEDY = new Traits(Greediness.GREEDY, false, false);
        static final Traits RELUCTANT = new Traits(Greediness.RELUCTANT, false, false);
        static final Traits GROUP = new Traits(Greediness.NONE, false, true);

        /** Combines the traits of two parts. The first that has a greediness determines the result's. */
        Traits combineWith(Traits next) {
            Greediness first = greediness == Greediness.NONE ? next.greediness : greediness;
            boolean hasConflict = next.greediness != Greediness.NONE && next.greediness != first;
            return new Traits(first, isMixed || next.isMixed || hasConflict, hasGroup || next.hasGroup);
        }

        boolean isReluctant() {
            return greediness == Greediness.RELUCTANT;
        }
    }

    /** One character or one zero-width assertion. */
    record Atom(String token, Traits traits) implements RegexTree {}

    record Group(int number, RegexTree body, Traits traits) implements RegexTree {}

    record Concatenation(List<RegexTree> parts, Traits traits) implements RegexTree {}

    record Alternation(List<RegexTree> branches, Traits traits) implements RegexTree {}

    record Repetition(RegexTree body, int minCount, int maxCount, Traits traits) implements RegexTree {}

    /** Parses the tokens of an expression that RE2/J has accepted. */
    static RegexTree parseTokens(List<String> tokens) {
        return new TokenParser(tokens).parseAlternation();
    }

    final class TokenParser {
        private static final Pattern QUANTIFIER =
                Pattern.compile("(?:[*+?]|\\{(?<min>\\d+)(?:,(?<max>\\d*))?\\})(?<reluctant>\\?)?");

        private final PeekingIterator<String> tokens;
        private int groupCount;

        private TokenParser(List<String> tokens) {
            this.tokens = Iterators.peekingIterator(tokens.iterator());
        }

        private String peekToken() {
            return tokens.hasNext() ? tokens.peek() : ")";
        }

        private RegexTree parseAlternation() {
            List<RegexTree> branches = new ArrayList<>(List.of(parseBranch()));
            while (peekToken().equals("|")) {
                tokens.next();
                branches.add(parseBranch());
            }
            return branches.size() == 1
                    ? branches.getFirst()
                    : new Alternation(branches, combineTraits(Traits.GREEDY, branches));
        }

        /** Adjacent items without a group or a conflict in greediness form one part, whose length is chosen as a whole. */
        private RegexTree parseBranch() {
            List<RegexTree> parts = new ArrayList<>();
            List<RegexTree> pendingItems = new ArrayList<>();
            Traits pendingTraits = Traits.NONE;
            while (!peekToken().equals("|") && !peekToken().equals(")")) {
                RegexTree item = parseQuantifier(parseAtom());
                pendingTraits = pendingTraits.combineWith(item.traits());
                if (pendingTraits.isMixed() || pendingTraits.hasGroup()) {
                    flushItems(pendingItems, parts);
                    parts.add(item);
                    pendingTraits = Traits.NONE;
                } else {
                    pendingItems.add(item);
                }
            }
            flushItems(pendingItems, parts);
            return concatenateParts(parts);
        }

        private static void flushItems(List<RegexTree> items, List<RegexTree> parts) {
            if (!items.isEmpty()) {
                parts.add(concatenateParts(items));
                items.clear();
            }
        }

        private static RegexTree concatenateParts(List<RegexTree> parts) {
            return parts.size() == 1
                    ? parts.getFirst()
                    : new Concatenation(List.copyOf(parts), combineTraits(Traits.NONE, parts));
        }

        private static Traits combineTraits(Traits initial, List<RegexTree> trees) {
            return trees.stream().map(RegexTree::traits).reduce(initial, Traits::combineWith);
        }

        private RegexTree parseAtom() {
            String token = tokens.next();
            if (!token.startsWith("(")) {
                return new Atom(token, Traits.NONE);
            }
            int number = token.equals("(") ? ++groupCount : 0;
            RegexTree body = parseAlternation();
            tokens.next();
            return number == 0 ? body : new Group(number, body, Traits.GROUP.combineWith(body.traits()));
        }

        private RegexTree parseQuantifier(RegexTree body) {
            Matcher quantifier = QUANTIFIER.matcher(peekToken());
            if (!quantifier.matches()) {
                return body;
            }
            char symbol = tokens.next().charAt(0);
            int minCount = symbol == '+' ? 1 : 0;
            int maxCount = symbol == '?' ? 1 : UNBOUNDED;
            Traits traits = quantifier.group("reluctant") == null ? Traits.GREEDY : Traits.RELUCTANT;
            if (symbol == '{') {
                // RE2/J reads such a bound as literal text.
                if (quantifier.group().matches(".*[{,]0\\d.*")) {
                    throw SqlException.unsupported("a leading zero in the bound " + quantifier.group());
                }
                minCount = Integer.parseInt(quantifier.group("min"));
                String maxText = quantifier.group("max");
                if (maxText == null) {
                    maxCount = minCount;
                    traits = Traits.NONE;
                } else if (!maxText.isEmpty()) {
                    maxCount = Integer.parseInt(maxText);
                }
            }
            return new Repetition(
                    body, minCount, maxCount, maxCount == 0 ? Traits.NONE : traits.combineWith(body.traits()));
        }
    }
}
