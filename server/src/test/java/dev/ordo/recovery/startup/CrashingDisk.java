package dev.ordo.recovery.startup;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.StandardOpenOption;
import java.nio.file.WatchService;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The default file system, until a number of changes and syncs have passed. Each later one throws {@link Crash}, and has no effect.
 * RocksDB's native operations bypass it, so each of its calls counts as atomic.
 */
final class CrashingDisk extends FileSystemProvider {
    /** An error, so that no handler of the tested code continues after it. */
    static final class Crash extends Error {}

    private final FileSystemProvider provider = FileSystems.getDefault().provider();
    private final FileSystem fileSystem = new WrappedFileSystem();
    private final Set<Object> unsyncedFileKeys = new HashSet<>();
    private int remainingOperationCount;

    CrashingDisk(int operationCount) {
        remainingOperationCount = operationCount;
    }

    Path wrapPath(Path path) {
        return (Path) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Path.class}, new WrappedPath(this, path));
    }

    /** Empties the files below {@code directory} that were created and never synced, as a power loss can. Returns whether there were any. */
    boolean loseUnsyncedFiles(Path directory) throws IOException {
        boolean hasLostContent = false;
        for (Path file : MoreFiles.fileTraverser().depthFirstPreOrder(directory)) {
            if (Files.isRegularFile(file) && Files.size(file) > 0 && unsyncedFileKeys.contains(readFileKey(file))) {
                Files.write(file, new byte[0]);
                hasLostContent = true;
            }
        }
        return hasLostContent;
    }

    void countOperation() {
        if (remainingOperationCount-- <= 0) {
            throw new Crash();
        }
    }

    /** Includes the birth time, because inodes are reused. */
    private static Object readFileKey(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        return List.of(attributes.fileKey(), attributes.creationTime());
    }

    private static Path unwrapPath(Path path) {
        return Proxy.isProxyClass(path.getClass()) ? ((WrappedPath) Proxy.getInvocationHandler(path)).path() : path;
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        Path file = unwrapPath(path);
        boolean isNew = options.contains(StandardOpenOption.TRUNCATE_EXISTING)
                || (options.contains(StandardOpenOption.WRITE) && !Files.exists(file));
        if (isNew) {
            countOperation();
        }
        FileChannel channel = provider.newFileChannel(file, options, attributes);
        Object fileKey = readFileKey(file);
        if (isNew) {
            unsyncedFileKeys.add(fileKey);
        }
        return new CrashingChannel(channel, this, () -> unsyncedFileKeys.remove(fileKey));
    }

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options, attributes);
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path directory, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        List<Path> paths = new ArrayList<>();
        try (DirectoryStream<Path> stream = provider.newDirectoryStream(unwrapPath(directory), filter)) {
            stream.forEach(path -> paths.add(wrapPath(path)));
        }
        return new DirectoryStream<>() {
            @Override
            public Iterator<Path> iterator() {
                return paths.iterator();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void createDirectory(Path directory, FileAttribute<?>... attributes) throws IOException {
        if (!Files.exists(directory)) {
            countOperation();
        }
        provider.createDirectory(unwrapPath(directory), attributes);
    }

    @Override
    public void delete(Path path) throws IOException {
        if (Files.exists(path)) {
            countOperation();
        }
        provider.delete(unwrapPath(path));
    }

    @Override
    public void createLink(Path link, Path existing) throws IOException {
        countOperation();
        provider.createLink(unwrapPath(link), unwrapPath(existing));
    }

    @Override
    public void move(Path source, Path target, CopyOption... options) throws IOException {
        countOperation();
        provider.move(unwrapPath(source), unwrapPath(target), options);
    }

    @Override
    public boolean isSameFile(Path first, Path second) throws IOException {
        return provider.isSameFile(unwrapPath(first), unwrapPath(second));
    }

    @Override
    public FileStore getFileStore(Path path) throws IOException {
        return provider.getFileStore(unwrapPath(path));
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        provider.checkAccess(unwrapPath(path), modes);
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        return provider.getFileAttributeView(unwrapPath(path), type, options);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        return provider.readAttributes(unwrapPath(path), type, options);
    }

    @Override
    public void copy(Path source, Path target, CopyOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isHidden(Path path) {
        throw new UnsupportedOperationException();
    }

    @Override
    public String getScheme() {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path getPath(URI uri) {
        throw new UnsupportedOperationException();
    }

    private record WrappedPath(CrashingDisk disk, Path path) implements InvocationHandler {
        @Override
        public Object invoke(Object proxy, Method method, Object[] arguments) throws ReflectiveOperationException {
            if (method.getName().equals("getFileSystem")) {
                return disk.fileSystem;
            }
            if (arguments != null && arguments[0] instanceof Path other) {
                arguments[0] = unwrapPath(other);
            }
            Object result = method.invoke(path, arguments);
            return result instanceof Path resultPath ? disk.wrapPath(resultPath) : result;
        }
    }

    private final class WrappedFileSystem extends FileSystem {
        @Override
        public FileSystemProvider provider() {
            return CrashingDisk.this;
        }

        @Override
        public void close() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isOpen() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isReadOnly() {
            throw new UnsupportedOperationException();
        }

        @Override
        public String getSeparator() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Iterable<Path> getRootDirectories() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Iterable<FileStore> getFileStores() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Set<String> supportedFileAttributeViews() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Path getPath(String first, String... more) {
            throw new UnsupportedOperationException();
        }

        @Override
        public PathMatcher getPathMatcher(String pattern) {
            throw new UnsupportedOperationException();
        }

        @Override
        public UserPrincipalLookupService getUserPrincipalLookupService() {
            throw new UnsupportedOperationException();
        }

        @Override
        public WatchService newWatchService() {
            throw new UnsupportedOperationException();
        }
    }
}
