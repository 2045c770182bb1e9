package dev.ordo.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import dev.ordo.acceptance.TestCluster;
import dev.ordo.bench.Parallel;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.LockModeType;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.PersistenceException;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.annotations.UpdateTimestamp;
import org.hibernate.jpa.HibernatePersistenceConfiguration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The usual checkouts of two ORMs, on one row with an escrow column, from three sites at once. */
class EscrowCheckoutTest extends SingleSiteFixture {
    private static final int SITE_COUNT = 3;
    private static final int BUYER_COUNT = 24;

    /** The capacity covers this many orders of each buyer, so none of them may fail. */
    private static final int FIRST_ORDER_COUNT = 10;

    private static final int CAPACITY = BUYER_COUNT * FIRST_ORDER_COUNT + 31;

    @Entity(name = "Event")
    static class Event {
        @Id
        int id;

        int price;
        int capacity;
        int sold;

        @UpdateTimestamp
        @Column(name = "updated_at")
        Instant updatedAt;
    }

    @Entity(name = "Booking")
    static class Booking {
        @Id
        @GeneratedValue(strategy = GenerationType.IDENTITY)
        Long id;

        @ManyToOne(optional = false)
        Event event;

        int price;
    }

    @Override
    TestCluster startCluster() throws IOException, InterruptedException {
        return TestCluster.startWithDelays(SITE_COUNT);
    }

    @BeforeAll
    void createTables() throws Exception {
        runPsql("""
                CREATE TABLE event (id int PRIMARY KEY, price int, capacity int, sold int CHECK (sold <= capacity), updated_at timestamptz);
                CREATE TABLE booking (id bigserial PRIMARY KEY, price int,
                    event_id int REFERENCES event DEFERRABLE INITIALLY DEFERRED);
                ALTER TABLE event ALTER COLUMN sold SET (escrow = true), ALTER COLUMN updated_at SET (escrow = overwrite)""");
        // The checkouts run on the restored schema.
        program.run("pg_dump", "-f", "dump.sql");
        runPsql("DROP TABLE booking, event");
        program.run("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", "dump.sql");
    }

    @BeforeEach
    void resetEvent() throws Exception {
        runPsql("DELETE FROM booking; DELETE FROM event; INSERT INTO event VALUES (1, 25, " + CAPACITY + ", 0)");
    }

    private void assertSoldOut() throws Exception {
        assertThat(runPsql("SELECT sold, (SELECT count(*) FROM booking) FROM event"))
                .isEqualTo(CAPACITY + "|" + CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"load_then_update", "lock_add_save"})
    void djangoSellsExactlyTheCapacity(String checkout) throws Exception {
        program.assumeInstalled("/usr/bin/python3 -c 'import django, psycopg2'");
        String ports = IntStream.rangeClosed(1, SITE_COUNT)
                .mapToObj(site -> Integer.toString(cluster.getPort(site)))
                .collect(Collectors.joining(","));

        assertThat(program.run(
                        "/usr/bin/python3",
                        getResourcePath("django_checkout.py"),
                        checkout,
                        ports,
                        Integer.toString(BUYER_COUNT),
                        Integer.toString(FIRST_ORDER_COUNT)))
                .isEqualTo("sale_count=" + CAPACITY + "\n");
        assertSoldOut();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hibernateSellsExactlyTheCapacity(boolean locksRow) throws Exception {
        List<SessionFactory> sites = IntStream.rangeClosed(1, SITE_COUNT)
                .mapToObj(this::createSessionFactory)
                .toList();
        try {
            int saleCount = runBuyers(sites, site -> {
                for (int index = 0; index < FIRST_ORDER_COUNT; index++) {
                    site.inTransaction(
                            session -> assertThat(sellTicket(session, locksRow)).isTrue());
                }
                return FIRST_ORDER_COUNT;
            });
            saleCount += runBuyers(sites, site -> buyUntilSoldOut(site, locksRow));

            assertThat(saleCount).isEqualTo(CAPACITY);
            assertSoldOut();
        } finally {
            sites.forEach(SessionFactory::close);
        }
    }

    /** Connects under psql's name, as Django does here, so that all three are one client and see each other's commits. */
    private SessionFactory createSessionFactory(int site) {
        return new HibernatePersistenceConfiguration("shop")
                .managedClasses(Event.class, Booking.class)
                .jdbcUrl("jdbc:postgresql://127.0.0.1:%d/ordo?user=ordo&password=%s&ApplicationName=psql"
                        .formatted(cluster.getPort(site), TestCluster.PASSWORD))
                .createEntityManagerFactory();
    }

    private static int runBuyers(List<SessionFactory> sites, ToIntFunction<SessionFactory> buyer) throws Exception {
        List<Callable<Integer>> tasks = IntStream.range(0, BUYER_COUNT)
                .<Callable<Integer>>mapToObj(index -> () -> buyer.applyAsInt(sites.get(index % SITE_COUNT)))
                .toList();
        return Parallel.callAll(BUYER_COUNT, tasks).stream().reduce(0, Integer::sum);
    }

    private static int buyUntilSoldOut(SessionFactory site, boolean locksRow) {
        for (int saleCount = 0; ; ) {
            try {
                if (!site.<Boolean>fromTransaction(session -> sellTicket(session, locksRow))) {
                    return saleCount;
                }
                saleCount++;
            } catch (PersistenceException e) {
                if (!(Throwables.getRootCause(e) instanceof SQLException cause
                        && cause.getSQLState().equals("40001"))) {
                    throw e;
                }
            }
        }
    }

    private static boolean sellTicket(Session session, boolean locksRow) {
        Event event = session.find(Event.class, 1, locksRow ? LockModeType.PESSIMISTIC_WRITE : LockModeType.NONE);
        if (event.sold >= event.capacity) {
            return false;
        }
        if (locksRow) {
            event.sold++;
        } else if (session.createMutationQuery("update Event set sold = sold + 1 where id = 1 and sold < capacity")
                        .executeUpdate()
                == 0) {
            return false;
        }
        Booking booking = new Booking();
        booking.event = event;
        booking.price = event.price;
        session.persist(booking);
        return true;
    }
}
