package squall.platform.sim;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import squall.platform.Disk;
import squall.platform.UnreadableException;

/** A simulated disk's files, as one run of a process sees them. */
record OpenDisk(ProcessLife run, SimDisk disk) implements Disk {
  @Override
  public List<String> list() {
    run.checkAlive();
    return disk.fileNames();
  }

  @Override
  public File open(String name) {
    run.checkAlive();
    if (!disk.files().has(name)) {
      run.beforeDiskChange();
      disk.files().create(name);
    }
    return new OpenFile(name, disk.files().existing(name));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    run.beforeDiskChange();
    disk.files().rename(from, to);
  }

  @Override
  public void delete(String name) {
    run.beforeDiskChange();
    disk.files().delete(name);
  }

  @Override
  public void syncNames() {
    run.beforeSync();
    disk.files().sync();
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }

  @Override
  public long totalBytes() {
    return disk.capacity();
  }

  private final class OpenFile implements File {
    private final String name;
    private final Inode file;
    private boolean closed;

    OpenFile(String name, Inode file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public long size() throws IOException {
      checkOpen();
      return file.size();
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      checkOpen();
      if (!into.hasRemaining()) {
        return;
      }
      if (position + into.remaining() > file.size()) {
        throw new EOFException("the file ends at " + file.size());
      }
      if (disk.failsRead() || file.unreadable()) {
        throw new UnreadableException(name + " cannot be read: Input/output error", null);
      }
      file.read(position, into);
    }

    @Override
    public void write(long position, ByteBuffer from) throws IOException {
      checkOpen();
      run.beforeDiskChange();
      long room = file.size() + disk.freeBytes() - position;
      byte[] bytes = new byte[Math.clamp(room, 0, from.remaining())];
      if (bytes.length > 0) {
        from.get(bytes);
        file.write(position, bytes);
      }
      if (from.hasRemaining()) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      checkOpen();
      run.beforeDiskChange();
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      run.beforeSync();
      if (disk.failsSyncs()) {
        file.failSync();
        throw new IOException("Input/output error");
      }
      file.sync();
    }

    @Override
    public void close() {
      closed = true;
    }

    private void checkOpen() throws ClosedChannelException {
      run.checkAlive();
      if (closed) {
        throw new ClosedChannelException();
      }
    }
  }
}
