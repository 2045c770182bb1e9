package dev.ordo.bench;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.function.Consumer;
import javax.net.SocketFactory;

/** The {@code socketFactory} of the generator's connections. The drivers instantiate it by name. */
public final class EventLoopSocketFactory extends SocketFactory {
    /** Receives each socket that the current thread's driver creates. */
    static final ScopedValue<Consumer<EventLoopSocket>> SOCKET_LISTENER = ScopedValue.newInstance();

    @Override
    public Socket createSocket() throws IOException {
        var socket = new EventLoopSocket();
        SOCKET_LISTENER.orElse(_ -> {}).accept(socket);
        return socket;
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return getDefault().createSocket(host, port);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) throws IOException {
        return getDefault().createSocket(host, port, localHost, localPort);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        return getDefault().createSocket(host, port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) throws IOException {
        return getDefault().createSocket(host, port, localHost, localPort);
    }
}
