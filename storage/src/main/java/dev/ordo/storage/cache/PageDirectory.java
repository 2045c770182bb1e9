package dev.ordo.storage.cache;

import dev.ordo.storage.Keys;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable B+ tree of pages with disjoint ranges, ordered by their lower bounds. A node keeps the first 16 bytes of
 * its children's bounds in one array, so a search loads few cache lines. A change copies the path to its leaf.
 */
public final class PageDirectory {
    static final PageDirectory EMPTY = new PageDirectory(new Node(new Entry[0], new long[0]));

    private static final int MAX_CHILD_COUNT = 32;

    /** A page, or a node with at least one page below it. */
    sealed interface Entry permits Page, Node {
        Page getFirstPage();
    }

    private static final class Node implements Entry {
        final Entry[] children;
        /** Two words for each child. */
        final long[] words;

        Node(Entry[] children, long[] words) {
            this.children = children;
            this.words = words;
        }

        @Override
        public Page getFirstPage() {
            return children[0].getFirstPage();
        }

        /** Returns the index of the last child that starts below {@code key}, or at it if inclusive; -1 if none. */
        int findChild(byte[] key, long firstWord, long secondWord, boolean inclusive) {
            // A linear search lets the CPU load the array's cache lines in parallel.
            int low = 0;
            while (2 * low < words.length
                    && Keys.compareWords(words[2 * low], words[2 * low + 1], firstWord, secondWord) < 0) {
                low++;
            }
            int high = low;
            while (2 * high < words.length && words[2 * high] == firstWord && words[2 * high + 1] == secondWord) {
                high++;
            }
            while (low < high) {
                int middle = (low + high) >>> 1;
                int order = Arrays.compareUnsigned(children[middle].getFirstPage().from, key);
                if (order < 0 || (order == 0 && inclusive)) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low - 1;
        }

        int findChild(byte[] key, boolean inclusive) {
            return findChild(key, Keys.readWord(key, 0), Keys.readWord(key, Long.BYTES), inclusive);
        }

        /** Returns a copy in which {@code added} replace the children {@code [start, end)}. */
        Node splice(int start, int end, List<? extends Entry> added) {
            int tailCount = children.length - end;
            Entry[] newChildren = Arrays.copyOf(children, start + added.size() + tailCount);
            long[] newWords = Arrays.copyOf(words, 2 * newChildren.length);
            int index = start;
            for (Entry entry : added) {
                byte[] from = entry.getFirstPage().from;
                newWords[2 * index] = Keys.readWord(from, 0);
                newWords[2 * index + 1] = Keys.readWord(from, Long.BYTES);
                newChildren[index++] = entry;
            }
            System.arraycopy(children, end, newChildren, index, tailCount);
            System.arraycopy(words, 2 * end, newWords, 2 * index, 2 * tailCount);
            return new Node(newChildren, newWords);
        }

        /** Returns the nodes of a legal size that hold this node's children: none, this node, or its halves. */
        List<Node> normalize() {
            int count = children.length;
            if (count <= MAX_CHILD_COUNT) {
                return count == 0 ? List.of() : List.of(this);
            }
            return List.of(splice(count / 2, count, List.of()), splice(0, count / 2, List.of()));
        }
    }

    private final Node root;

    private PageDirectory(Node root) {
        this.root = root;
    }

    /** Returns the last page that starts below {@code key}, or at it if {@code inclusive}. */
    public @Nullable Page findPrevious(byte[] key, boolean inclusive) {
        long firstWord = Keys.readWord(key, 0);
        long secondWord = Keys.readWord(key, Long.BYTES);
        Entry entry = root;
        while (entry instanceof Node node) {
            int index = node.findChild(key, firstWord, secondWord, inclusive);
            if (index < 0) {
                return null;
            }
            entry = node.children[index];
        }
        return (Page) entry;
    }

    /** Returns the first page that starts at or above {@code key}. */
    public @Nullable Page findNext(byte[] key) {
        Entry next = null;
        for (Entry entry = root; entry instanceof Node node; ) {
            int index = node.findChild(key, false);
            if (index + 1 < node.children.length) {
                next = node.children[index + 1];
            }
            if (index < 0) {
                break;
            }
            entry = node.children[index];
        }
        return next == null ? null : next.getFirstPage();
    }

    /** Returns the page that covers {@code key}, or, if {@code below}, the keys directly below it. */
    public @Nullable Page findCovering(byte[] key, boolean below) {
        Page page = findPrevious(key, !below);
        return page != null && (page.endsAbove(key) || (below && Arrays.equals(page.to, key))) ? page : null;
    }

    /** Returns a directory with {@code page}, in place of a page with the same lower bound. */
    PageDirectory put(Page page) {
        return update(page.from, List.of(page));
    }

    PageDirectory remove(Page page) {
        return update(page.from, List.of());
    }

    private PageDirectory update(byte[] from, List<Page> replacement) {
        List<Node> nodes = update(root, from, replacement);
        Node newRoot = nodes.size() == 1 ? nodes.getFirst() : EMPTY.root.splice(0, 0, nodes);
        while (newRoot.children.length == 1 && newRoot.children[0] instanceof Node child) {
            newRoot = child;
        }
        return new PageDirectory(newRoot);
    }

    private static List<Node> update(Node node, byte[] from, List<Page> replacement) {
        int index = node.findChild(from, true);
        int childIndex = Math.max(0, index);
        if (node.children.length > 0 && node.children[childIndex] instanceof Node child) {
            return node.splice(childIndex, childIndex + 1, update(child, from, replacement))
                    .normalize();
        }
        boolean isPresent = index >= 0 && Arrays.equals(node.children[index].getFirstPage().from, from);
        return node.splice(isPresent ? index : index + 1, index + 1, replacement)
                .normalize();
    }
}
