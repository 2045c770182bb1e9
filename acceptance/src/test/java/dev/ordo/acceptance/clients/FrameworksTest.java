package dev.ordo.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import jakarta.persistence.CascadeType;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.EnumType;
import jakarta.persistence.Enumerated;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.LockModeType;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.OptimisticLockException;
import jakarta.persistence.Version;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.flywaydb.core.Flyway;
import org.hibernate.SessionFactory;
import org.hibernate.jpa.HibernatePersistenceConfiguration;
import org.hibernate.tool.schema.Action;
import org.junit.jupiter.api.Test;

/** Hibernate and Flyway. */
class FrameworksTest extends SingleSiteFixture {
    enum TravelClass {
        FIRST,
        SECOND
    }

    @Entity(name = "Passenger")
    static class Passenger {
        @Id
        @GeneratedValue(strategy = GenerationType.IDENTITY)
        Long id;

        @Column(nullable = false, unique = true)
        String name;

        @Version
        int version;

        @OneToMany(mappedBy = "passenger", cascade = CascadeType.ALL, orphanRemoval = true)
        List<Ticket> tickets = new ArrayList<>();
    }

    @Entity(name = "Ticket")
    static class Ticket {
        @Id
        @GeneratedValue
        Long id;

        @ManyToOne(optional = false)
        Passenger passenger;

        @Enumerated(EnumType.STRING)
        TravelClass travelClass;

        BigDecimal price;
        Instant issuedAt = Instant.parse("2030-01-01T00:00:00Z");
        UUID code = UUID.randomUUID();
    }

    private SessionFactory createSessionFactory(Action schemaAction) {
        return new HibernatePersistenceConfiguration("rail")
                .managedClasses(Passenger.class, Ticket.class)
                .jdbcUrl(jdbcUrl)
                .schemaToolingAction(schemaAction)
                .property("hibernate.hbm2ddl.halt_on_error", true)
                .property("hibernate.jdbc.batch_size", 10)
                .createEntityManagerFactory();
    }

    private static Passenger createPassenger(String name, int ticketCount) {
        Passenger passenger = new Passenger();
        passenger.name = name;
        for (int index = 0; index < ticketCount; index++) {
            Ticket ticket = new Ticket();
            ticket.passenger = passenger;
            ticket.travelClass = index == 0 ? TravelClass.FIRST : TravelClass.SECOND;
            ticket.price = new BigDecimal("10.50");
            passenger.tickets.add(ticket);
        }
        return passenger;
    }

    @Test
    void hibernateCreatesValidatesAndUsesItsSchema() {
        createSessionFactory(Action.UPDATE).close();
        createSessionFactory(Action.UPDATE).close();
        try (SessionFactory sessions = createSessionFactory(Action.VALIDATE)) {
            Passenger ada = createPassenger("Ada", 60);
            sessions.inTransaction(
                    session -> List.of(ada, createPassenger("Bo", 0)).forEach(session::persist));
            sessions.inTransaction(session -> {
                assertThat(session.createSelectionQuery(
                                        "select p.name, count(t), sum(t.price) from Passenger p left join p.tickets t"
                                                + " group by p.name order by p.name",
                                        Object[].class)
                                .getResultList())
                        .containsExactly(
                                new Object[] {"Ada", 60L, new BigDecimal("630.00")}, new Object[] {"Bo", 0L, null});
                assertThat(session.createSelectionQuery(
                                        "from Ticket where travelClass in :classes order by id", Ticket.class)
                                .setParameter("classes", List.of(TravelClass.SECOND))
                                .setFirstResult(55)
                                .setMaxResults(10)
                                .getResultList())
                        .hasSize(4);
                session.find(Passenger.class, ada.id, LockModeType.PESSIMISTIC_WRITE).name = "Ada L.";
            });
            assertThatThrownBy(() -> sessions.inTransaction(session -> session.merge(ada)))
                    .isInstanceOf(OptimisticLockException.class);
            sessions.inTransaction(session -> session.remove(session.find(Passenger.class, ada.id)));
            sessions.inTransaction(session -> assertThat(session.createSelectionQuery("from Ticket", Ticket.class)
                            .getResultCount())
                    .isZero());
        }
    }

    @Test
    void flywayMigratesOnceAndCleans() throws Exception {
        Flyway flyway = Flyway.configure()
                .dataSource(jdbcUrl, null, null)
                .locations("classpath:clients/migrations")
                .schemas("depot")
                .cleanDisabled(false)
                .load();
        assertThat(flyway.migrate().migrationsExecuted).isEqualTo(2);
        assertThat(flyway.migrate().migrationsExecuted).isZero();
        try (Connection connection = cluster.connect(1);
                Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SELECT depot.count_ready_vehicles()")) {
            assertThat(row.next()).isTrue();
            assertThat(row.getInt(1)).isEqualTo(2);
        }
        flyway.clean();
        assertThat(flyway.migrate().migrationsExecuted).isEqualTo(2);
    }
}
