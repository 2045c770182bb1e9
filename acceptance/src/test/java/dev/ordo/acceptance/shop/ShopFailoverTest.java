package dev.ordo.acceptance.shop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.ordo.acceptance.Jdbc;
import dev.ordo.acceptance.TestCluster;
import dev.ordo.cli.cluster.LocalCluster;
import dev.ordo.cli.faults.RandomFaults;
import dev.ordo.cli.faults.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * Each region sells through three HikariCP pools: with the documented URL, through HAProxy, and through PgBouncer. All
 * must keep selling while a site is away, and in the end each payment must have exactly one order.
 */
class ShopFailoverTest {
    private static final int CUSTOMERS_PER_STOREFRONT = 4;
    private static final Pattern DOCUMENTED_URL = Pattern.compile("jdbc:postgresql://\\S+,\\S+\\?(\\S+)");

    @AutoClose
    private final Closer resources = Closer.create();

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Payments payments = new Payments();
    private final List<Storefront> storefronts = new ArrayList<>();
    private final List<Future<?>> customers = new ArrayList<>();
    private final AtomicInteger lastCartId = new AtomicInteger();
    private TestCluster sites;
    private volatile boolean isStopping;

    static LongStream listSeeds() {
        return RandomFaults.listSeeds(1);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyPaymentHasOneOrder(long seed, @TempDir Path directory) throws Exception {
        RegionProxies.assumeInstalled();
        sites = RandomFaults.startCluster();
        resources.register(sites::close);
        resources.register(() -> RandomFaults.saveLogs(sites, "ShopFailoverTest"));
        executeSql(1, Storefront.SCHEMA);
        for (int site : sites.getCluster().getSiteIds()) {
            assertThat(executeSql(site, "SELECT sold FROM trips")).containsExactly("0");
            openRegion(site, directory.resolve("region-" + site));
        }
        resources.register(executor::shutdownNow);
        var random = new SplittableRandom(seed);
        for (Storefront storefront : storefronts) {
            random.splits(CUSTOMERS_PER_STOREFRONT)
                    .forEach(choices -> customers.add(executor.submit(() -> runCustomer(storefront, choices))));
        }

        failEachRegion(random);
        RandomFaults.injectFaults(sites, seed, List.of(Scenario.SPLIT_IN_THREE));
        isStopping = true;
        for (Future<?> customer : customers) {
            customer.get();
        }

        storefronts.forEach(storefront -> System.out.printf(
                "seed=%d %s checkoutCount=%s %s%n", seed, storefront, storefront.checkoutCount, storefront.events));
        assertThat(executeSql(1, "SELECT cart_id || ' ' || payment_id FROM orders ORDER BY 1"))
                .isEqualTo(payments.listPayments().stream().sorted().toList());
        assertThat(executeSql(1, """
                SELECT count(*) FROM orders UNION ALL SELECT count(DISTINCT cart_id) FROM orders
                UNION ALL SELECT count(DISTINCT seat_id) FROM orders UNION ALL SELECT count(*) FROM seats WHERE is_sold
                UNION ALL SELECT sold FROM trips""")).containsOnly(lastCartId.toString());
        RandomFaults.assertSitesAgree(sites);
    }

    /** A shorter timeout turns each slow answer into a new login, which prolongs an overload. */
    @Test
    void documentedSocketTimeoutExceedsPromisedResponseTime() throws IOException {
        Matcher documentedUrl = DOCUMENTED_URL.matcher(Files.readString(Path.of("../docs/guides/failover.md")));
        assertThat(documentedUrl.find()).isTrue();
        assertThat(PGProperty.SOCKET_TIMEOUT.getOrDefault(Driver.parseURL(documentedUrl.group(), null)))
                .asInt()
                .isGreaterThan(3);
    }

    private void openRegion(int homeSite, Path directory) throws IOException {
        var siteIds = new ArrayList<>(sites.getCluster().getSiteIds());
        Collections.rotate(siteIds, -siteIds.indexOf(homeSite));
        var proxies = new RegionProxies(directory);
        resources.register(proxies::close);
        proxies.start(sites, siteIds);

        Matcher documentedUrl = DOCUMENTED_URL.matcher(Files.readString(Path.of("../docs/guides/failover.md")));
        assertThat(documentedUrl.find()).isTrue();
        String parameters = documentedUrl.group(1) + "&sslrootcert=" + directory.resolve("ca.crt");
        openStorefront(
                "direct-" + homeSite, siteIds.stream().map(sites::getPort).toList(), parameters);
        // This pool abandons requests that the site can still commit, so their retries overlap them.
        openStorefront(
                "haproxy-" + homeSite,
                List.of(proxies.haproxyPort),
                parameters.replaceFirst("socketTimeout=\\d+", "socketTimeout=1"));
        openStorefront("pgbouncer-" + homeSite, List.of(proxies.pgbouncerPort), "sslmode=disable&prepareThreshold=0");
    }

    private void openStorefront(String name, List<Integer> ports, String parameters) {
        String hosts = ports.stream().map(port -> "127.0.0.1:" + port).collect(Collectors.joining(","));
        var storefront = new Storefront(name, "jdbc:postgresql://%s/ordo?%s".formatted(hosts, parameters), payments);
        resources.register(storefront::close);
        storefronts.add(storefront);
    }

    /** Some customers submit a cart twice at once, at any two storefronts. */
    private Void runCustomer(Storefront storefront, RandomGenerator random) throws Exception {
        while (!isStopping) {
            int cartId = lastCartId.incrementAndGet();
            if (random.nextBoolean()) {
                storefront.checkOutWithFunction(cartId);
                continue;
            }
            String lockMode = random.nextBoolean() ? "fail" : "wait";
            Storefront other = storefronts.get(random.nextInt(storefronts.size()));
            List<Callable<Void>> submissions = new ArrayList<>();
            for (Storefront receiver : random.nextInt(4) == 0 ? List.of(storefront, other) : List.of(storefront)) {
                submissions.add(() -> {
                    receiver.createCart(cartId);
                    receiver.checkOutWithLocks(cartId, lockMode);
                    return null;
                });
            }
            for (Future<Void> submission : executor.invokeAll(submissions)) {
                submission.get();
            }
        }
        return null;
    }

    /** Each fault lasts until every storefront has sold again. */
    private void failEachRegion(SplittableRandom random) throws Exception {
        LocalCluster cluster = sites.getCluster();
        var siteIds = new ArrayList<>(cluster.getSiteIds());
        Collections.shuffle(siteIds, random);
        waitForCheckouts();

        cluster.getNetwork()
                .blockLinks((source, target) -> source.equals(siteIds.get(0)) || target.equals(siteIds.get(0)));
        waitForCheckouts();
        cluster.getNetwork().heal();
        cluster.waitUntilActive(siteIds.get(0));

        cluster.pauseSite(siteIds.get(1));
        waitForCheckouts();
        cluster.resumeSite(siteIds.get(1));
        cluster.waitUntilActive(siteIds.get(1));

        cluster.killSite(siteIds.get(2));
        waitForCheckouts();
        cluster.startSite(siteIds.get(2));
        cluster.waitUntilActive(siteIds.get(2));
    }

    private void waitForCheckouts() throws Exception {
        Map<Storefront, Integer> targets = storefronts.stream()
                .collect(Collectors.toMap(
                        storefront -> storefront,
                        storefront -> storefront.checkoutCount.get() + 2 * CUSTOMERS_PER_STOREFRONT));
        targets.forEach((storefront, target) -> await(storefront + " sells")
                .atMost(Duration.ofMinutes(2))
                .until(() -> storefront.checkoutCount.get() > target
                        || customers.stream().anyMatch(Future::isDone)));
        for (Future<?> customer : customers) {
            if (customer.isDone()) {
                customer.get();
            }
        }
    }

    private List<String> executeSql(int site, String sql) throws IOException, SQLException {
        try (Connection connection = sites.connect(site)) {
            Jdbc.execute(connection, "SET ordo.read_mode = strict");
            return Jdbc.execute(connection, sql);
        }
    }
}
