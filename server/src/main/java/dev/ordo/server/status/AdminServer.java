package dev.ordo.server.status;

import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.Authenticator;
import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.ordo.coordinator.contention.HotRow;
import dev.ordo.server.config.SecurityFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The read-only HTTP port: health checks, the status, metrics and the live page. Beyond loopback it uses HTTPS, and
 * every request needs the user {@value #USER} and the monitor password.
 */
public final class AdminServer implements AutoCloseable {
    public static final String USER = "monitor";
    private static final String TEXT = "text/plain; charset=utf-8";
    private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(10);

    static {
        // The JDK's server has no other way to bound its connections, and with them its threads.
        System.setProperty("jdk.httpserver.maxConnections", "256");
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
    }

    private record Response(int statusCode, String contentType, byte[] body) {
        static Response createText(int statusCode, String text) {
            return new Response(statusCode, TEXT, (text + "\n").getBytes(StandardCharsets.UTF_8));
        }
    }

    private final Supplier<SiteStatus> status;
    private final Supplier<List<HotRow>> hotRows;
    private final Function<Duration, @Nullable String> stallFinder;
    private final PrometheusRegistry registry;
    private final boolean isLoopback;
    private final HttpServer server;
    private final Authenticator authenticator;
    /** Platform threads: on a stalled disk, a native read would pin the carriers that the transport needs. */
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("ordo-http").factory());

    /**
     * Binds {@code address} and starts to serve.
     *
     * @param stallFinder describes a thread that has made no progress for the given time, or returns null
     */
    public AdminServer(
            InetSocketAddress address,
            SecurityFiles files,
            Supplier<SiteStatus> status,
            Supplier<List<HotRow>> hotRows,
            Function<Duration, @Nullable String> stallFinder,
            PrometheusRegistry registry)
            throws IOException {
        this.status = status;
        this.hotRows = hotRows;
        this.stallFinder = stallFinder;
        this.registry = registry;
        isLoopback = address.getAddress().isLoopbackAddress();
        server = isLoopback ? HttpServer.create() : createHttpsServer(files);
        HttpContext context = server.createContext("/", this::handleRequest);
        authenticator = createAuthenticator(files.readMonitorPassword());
        server.createContext("/login", this::handleRequest).setAuthenticator(authenticator);
        if (!isLoopback) {
            context.setAuthenticator(authenticator);
        }
        server.setExecutor(executor);
        try {
            server.bind(address, 0);
        } catch (IOException exception) {
            close();
            throw new IOException("cannot listen for HTTP on %s: %s".formatted(address, exception), exception);
        }
        server.start();
    }

    private static HttpServer createHttpsServer(SecurityFiles files) throws IOException {
        JdkSslContext tls = (JdkSslContext) files.createServerContext();
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
        return server;
    }

    private static BasicAuthenticator createAuthenticator(String expectedPassword) {
        return new BasicAuthenticator("Ordo") {
            @Override
            public boolean checkCredentials(String user, String password) {
                return user.equals(USER)
                        && MessageDigest.isEqual(
                                password.getBytes(StandardCharsets.UTF_8),
                                expectedPassword.getBytes(StandardCharsets.UTF_8));
            }
        };
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = createResponse(exchange);
            exchange.getResponseHeaders().set("Content-Type", response.contentType());
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
            exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(response.statusCode(), -1);
            } else {
                exchange.sendResponseHeaders(response.statusCode(), response.body().length);
                exchange.getResponseBody().write(response.body());
            }
        }
    }

    private Response createResponse(HttpExchange exchange) throws IOException {
        if (!exchange.getRequestMethod().equals("GET")
                && !exchange.getRequestMethod().equals("HEAD")) {
            exchange.getResponseHeaders().set("Allow", "GET, HEAD");
            return Response.createText(405, "this port is read-only");
        }
        if (isLoopback && !isLocalHostHeader(exchange.getRequestHeaders().getFirst("Host"))) {
            return Response.createText(403, "the Host header must be localhost or an IP address");
        }
        return switch (exchange.getRequestURI().getPath()) {
            case "/health/live" -> {
                String stall = stallFinder.apply(LIVENESS_TIMEOUT);
                yield stall == null ? Response.createText(200, "live") : Response.createText(503, stall);
            }
            case "/health/ready" -> {
                String stall = stallFinder.apply(READINESS_TIMEOUT);
                SiteStatus site = status.get();
                // With 404, HAProxy sends no new client, and leaves the sessions to the site, which ends them one by
                // one.
                int unreadyCode = site.state() == SiteState.DRAINING
                                && "draining=404"
                                        .equals(exchange.getRequestURI().getQuery())
                        ? 404
                        : 503;
                yield stall == null
                        ? Response.createText(
                                site.isReady() ? 200 : unreadyCode, site.state().getLabel())
                        : Response.createText(503, stall);
            }
            case "/status" -> new Response(200, "application/json", StatusJson.encode(status.get()));
            case "/hot-rows" -> new Response(200, "application/json", StatusJson.encode(listHotRows(exchange)));
            case "/login" -> {
                exchange.getResponseHeaders().set("Location", "./");
                yield Response.createText(303, "authenticated");
            }
            case "/metrics" -> {
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                PrometheusTextFormatWriter.create().write(output, registry.scrape());
                yield new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
            }
            case "/" -> readResource("page.html", "text/html; charset=utf-8");
            case "/page.js" -> readResource("page.js", "text/javascript; charset=utf-8");
            case "/page.css" -> readResource("page.css", "text/css; charset=utf-8");
            case null, default ->
                Response.createText(
                        404, "the paths are /, /status, /hot-rows, /metrics, /health/live and /health/ready");
        };
    }

    /** A row's key is table data, so even on loopback it needs the password. */
    private List<HotRow> listHotRows(HttpExchange exchange) {
        if (authenticator.authenticate(exchange) instanceof Authenticator.Success) {
            return hotRows.get();
        }
        return hotRows.get().stream()
                .map(row -> new HotRow(row.tableName(), "", row.replayCount(), row.abortCount(), row.earlyAbortCount()))
                .toList();
    }

    /** Keeps a web page from reading the unauthenticated port through a host name that it points at loopback. */
    private static boolean isLocalHostHeader(@Nullable String header) {
        if (header == null) {
            return true;
        }
        try {
            String host = HostAndPort.fromString(header).getHost();
            return host.equalsIgnoreCase("localhost") || InetAddresses.isInetAddress(host);
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static Response readResource(String name, String contentType) throws IOException {
        return new Response(200, contentType, Resources.toByteArray(Resources.getResource(AdminServer.class, name)));
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdown();
    }
}
