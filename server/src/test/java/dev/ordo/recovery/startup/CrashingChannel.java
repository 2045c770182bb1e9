package dev.ordo.recovery.startup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** A file of a {@link CrashingDisk}, which counts each write and sync. */
final class CrashingChannel extends FileChannel {
    private final FileChannel channel;
    private final CrashingDisk disk;
    private final Runnable syncListener;

    CrashingChannel(FileChannel channel, CrashingDisk disk, Runnable syncListener) {
        this.channel = channel;
        this.disk = disk;
        this.syncListener = syncListener;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        disk.countOperation();
        return channel.write(source);
    }

    @Override
    public int write(ByteBuffer source, long position) throws IOException {
        disk.countOperation();
        return channel.write(source, position);
    }

    @Override
    public void force(boolean includesMetadata) {
        disk.countOperation();
        syncListener.run();
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        return channel.read(target);
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
        return channel.read(target, position);
    }

    @Override
    public long position() throws IOException {
        return channel.position();
    }

    @Override
    public FileChannel position(long position) throws IOException {
        channel.position(position);
        return this;
    }

    @Override
    public long size() throws IOException {
        return channel.size();
    }

    @Override
    public FileLock tryLock(long position, long size, boolean isShared) throws IOException {
        return channel.tryLock(position, size, isShared);
    }

    @Override
    public void implCloseChannel() throws IOException {
        channel.close();
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel truncate(long size) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) {
        throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long position, long size, boolean isShared) {
        throw new UnsupportedOperationException();
    }
}
