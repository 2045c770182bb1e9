package dev.ordo.sql.executor;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The work that a statement does when it ends, in the order of its rows: foreign keys, deferrable keys and AFTER
 * triggers. The statements of referential actions add to the events of the statement that caused them.
 */
public final class StatementEvents {
    /** One check, referential action or call of a trigger. */
    @FunctionalInterface
    public interface Event {
        void process(Execution execution);

        /** Returns the name of the trigger that does this in PostgreSQL, up to any number in it. */
        default String getTriggerName() {
            return "";
        }
    }

    private record ChargedEvent(String triggerName, long byteCount, Event event) implements Event {
        @Override
        public void process(Execution execution) {
            event.process(execution);
            execution.chargeMemory(-byteCount);
        }

        @Override
        public String getTriggerName() {
            return triggerName;
        }
    }

    private final Deque<Event> events = new ArrayDeque<>();

    /** By table and kind of statement: how often such a statement has begun or ended. */
    private @Nullable Multiset<Object> boundaryCounts;

    /** The size of the events that have been added while the current one is processed. */
    private long addedByteCount;

    private StatementEvents() {}

    /** Returns the events of the innermost running statement. */
    public static StatementEvents of(Execution execution) {
        if (execution.events == null) {
            execution.events = new StatementEvents();
        }
        return execution.events;
    }

    /** Returns whether the running statement has events. */
    public static boolean hasPending(Execution execution) {
        return countPending(execution) > 0;
    }

    /** Processes the events of the statement that has just ended, and those that their actions cause. */
    public static void processAll(Execution execution) {
        StatementEvents pending = execution.events;
        while (pending != null && !pending.events.isEmpty()) {
            pending.addedByteCount = 0;
            pending.events.removeFirst().process(execution);
            // The statement of a referential action releases all that it has charged, but its events remain.
            execution.chargeMemory(pending.addedByteCount);
        }
    }

    public void addEvent(Event event) {
        events.addLast(event);
    }

    /** Adds event, and charges byteCount to the statement until it is processed. */
    public void addEvent(String triggerName, long byteCount, Execution execution, Event event) {
        execution.chargeMemory(byteCount);
        addedByteCount += byteCount;
        events.addLast(new ChargedEvent(triggerName, byteCount, event));
    }

    public static int countPending(Execution execution) {
        return execution.events == null ? 0 : execution.events.events.size();
    }

    /** Sorts the events of one row, which start at firstIndex, by their trigger names if the last one is out of order. */
    public void orderRowEvents(int firstIndex, Execution execution) {
        String lastName = events.getLast().getTriggerName();
        int eventCount = events.size() - firstIndex;
        if (Iterators.any(
                Iterators.limit(events.descendingIterator(), eventCount),
                event -> event.getTriggerName().compareTo(lastName) > 0)) {
            List<Event> rowEvents = new ArrayList<>();
            while (events.size() > firstIndex) {
                rowEvents.add(events.removeLast());
            }
            rowEvents.reversed().stream()
                    .sorted(Comparator.comparing(Event::getTriggerName))
                    .forEachOrdered(events::addLast);
        }
    }

    public Multiset<Object> getBoundaryCounts() {
        if (boundaryCounts == null) {
            boundaryCounts = HashMultiset.create();
        }
        return boundaryCounts;
    }

    public Event getLastEvent() {
        return events.getLast();
    }
}
