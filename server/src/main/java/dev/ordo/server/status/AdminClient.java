package dev.ordo.server.status;

import com.google.common.net.HostAndPort;
import dev.ordo.server.config.SecurityFiles;
import dev.ordo.server.config.SiteConfiguration;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import javax.net.ssl.HttpsURLConnection;

/** Reads a site's admin port, with the credentials in that site's own files. */
public final class AdminClient {
    private static final int TIMEOUT_MILLIS = 5_000;

    private AdminClient() {}

    /** Returns the body of a successful GET of {@code path}. */
    public static byte[] fetchPath(SiteConfiguration configuration, String path) throws IOException {
        return fetchPath(configuration, path, TIMEOUT_MILLIS);
    }

    public static byte[] fetchPath(SiteConfiguration configuration, String path, int timeoutMillis) throws IOException {
        InetSocketAddress address = configuration.getAdminListenAddress();
        boolean isLoopback = address.getAddress().isLoopbackAddress();
        String host = isLoopback
                ? address.getAddress().getHostAddress()
                : configuration.getLocalSite().host();
        URI uri = URI.create(
                (isLoopback ? "http://" : "https://") + HostAndPort.fromParts(host, address.getPort()) + path);
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(timeoutMillis);
        connection.setReadTimeout(timeoutMillis);
        if (connection instanceof HttpsURLConnection secureConnection) {
            addCredentials(secureConnection, configuration.getSecurityFiles());
        }
        try (InputStream body = connection.getInputStream()) {
            return body.readAllBytes();
        } catch (IOException exception) {
            throw new IOException(
                    "site %d does not answer at %s: %s"
                            .formatted(configuration.getSiteId(), uri, exception.getMessage()),
                    exception);
        }
    }

    private static void addCredentials(HttpsURLConnection connection, SecurityFiles files) throws IOException {
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .trustManager(files.getAuthorityCertificate().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
        connection.setSSLSocketFactory(tls.context().getSocketFactory());
        byte[] credentials = (AdminServer.USER + ":" + files.readMonitorPassword()).getBytes(StandardCharsets.UTF_8);
        connection.setRequestProperty(
                "Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
    }
}
