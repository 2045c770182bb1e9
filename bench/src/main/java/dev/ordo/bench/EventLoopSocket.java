package dev.ordo.bench;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A socket for JDBC drivers. It is an ordinary blocking socket until {@link #attach}. From then on only a virtual
 * thread of that loop may use it, and it waits through the loop's selector.
 */
@SuppressWarnings("UnsynchronizedOverridesSynchronized") // The channel's socket does its own locking.
final class EventLoopSocket extends Socket {
    private final SocketChannel channel = SocketChannel.open();
    private final Socket socket = channel.socket();
    private @Nullable SelectionKey key;
    private @Nullable Thread waitingThread;
    /** False if the last read drained the socket. The next one then waits first, which saves a system call. */
    private boolean mayHaveInput;

    EventLoopSocket() throws IOException {
        super((SocketImpl) null);
    }

    void attach(EventLoop loop) throws IOException {
        channel.configureBlocking(false);
        key = loop.register(channel, this::handleReady);
    }

    private void handleReady() {
        if (waitingThread != null) {
            LockSupport.unpark(waitingThread);
            waitingThread = null;
        } else if (key != null) {
            // Unrequested input, such as the end of the stream, would otherwise be reported by every poll.
            key.interestOps(0);
        }
    }

    private void waitUntilReady(SelectionKey attachedKey, int operation, int timeoutMillis) throws IOException {
        if (!attachedKey.isValid()) {
            throw new SocketException("the socket is closed");
        }
        attachedKey.interestOps(operation);
        long deadlineNanos = timeoutMillis == 0 ? 0 : System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        waitingThread = Thread.currentThread();
        try {
            while (waitingThread != null) {
                if (Thread.currentThread().isInterrupted()) {
                    throw new SocketException("the thread was interrupted");
                } else if (timeoutMillis == 0) {
                    LockSupport.park();
                } else if (deadlineNanos - System.nanoTime() > 0) {
                    LockSupport.parkNanos(deadlineNanos - System.nanoTime());
                } else {
                    throw new SocketTimeoutException("no input within timeoutMillis=" + timeoutMillis);
                }
            }
        } finally {
            waitingThread = null;
        }
    }

    @Override
    public InputStream getInputStream() throws IOException {
        InputStream blockingInput = socket.getInputStream();
        return new InputStream() {
            @Override
            public int read() throws IOException {
                byte[] bytes = new byte[1];
                return read(bytes, 0, 1) < 0 ? -1 : bytes[0] & 0xFF;
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                SelectionKey attachedKey = key;
                if (attachedKey == null) {
                    return blockingInput.read(bytes, offset, length);
                }
                int byteCount = 0;
                while (byteCount == 0 && length > 0) {
                    if (!mayHaveInput) {
                        waitUntilReady(attachedKey, SelectionKey.OP_READ, socket.getSoTimeout());
                    }
                    byteCount = channel.read(ByteBuffer.wrap(bytes, offset, length));
                    mayHaveInput = byteCount == length;
                }
                return byteCount;
            }
        };
    }

    @Override
    public OutputStream getOutputStream() {
        return new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                var buffer = ByteBuffer.wrap(bytes, offset, length);
                while (buffer.hasRemaining()) {
                    if (channel.write(buffer) == 0 && key != null) {
                        waitUntilReady(key, SelectionKey.OP_WRITE, 0);
                    }
                }
            }
        };
    }

    @Override
    public void connect(SocketAddress address, int timeoutMillis) throws IOException {
        socket.connect(address, timeoutMillis);
    }

    @Override
    public void bind(SocketAddress address) throws IOException {
        socket.bind(address);
    }

    @Override
    public void shutdownInput() throws IOException {
        socket.shutdownInput();
    }

    @Override
    public void shutdownOutput() throws IOException {
        socket.shutdownOutput();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    @Override
    public boolean isConnected() {
        return socket.isConnected();
    }

    @Override
    public boolean isClosed() {
        return socket.isClosed();
    }

    @Override
    public boolean isInputShutdown() {
        return socket.isInputShutdown();
    }

    @Override
    public boolean isOutputShutdown() {
        return socket.isOutputShutdown();
    }

    @Override
    public InetAddress getInetAddress() {
        return socket.getInetAddress();
    }

    @Override
    public int getPort() {
        return socket.getPort();
    }

    @Override
    public int getSoTimeout() throws SocketException {
        return socket.getSoTimeout();
    }

    @Override
    public void setSoTimeout(int timeoutMillis) throws SocketException {
        socket.setSoTimeout(timeoutMillis);
    }

    @Override
    public boolean getTcpNoDelay() throws SocketException {
        return socket.getTcpNoDelay();
    }

    @Override
    public void setTcpNoDelay(boolean isEnabled) throws SocketException {
        socket.setTcpNoDelay(isEnabled);
    }

    @Override
    public boolean getKeepAlive() throws SocketException {
        return socket.getKeepAlive();
    }

    @Override
    public void setKeepAlive(boolean isEnabled) throws SocketException {
        socket.setKeepAlive(isEnabled);
    }

    @Override
    public int getSoLinger() throws SocketException {
        return socket.getSoLinger();
    }

    @Override
    public void setSoLinger(boolean isEnabled, int seconds) throws SocketException {
        socket.setSoLinger(isEnabled, seconds);
    }

    @Override
    public int getSendBufferSize() throws SocketException {
        return socket.getSendBufferSize();
    }

    @Override
    public void setSendBufferSize(int byteCount) throws SocketException {
        socket.setSendBufferSize(byteCount);
    }

    @Override
    public int getReceiveBufferSize() throws SocketException {
        return socket.getReceiveBufferSize();
    }

    @Override
    public void setReceiveBufferSize(int byteCount) throws SocketException {
        socket.setReceiveBufferSize(byteCount);
    }
}
