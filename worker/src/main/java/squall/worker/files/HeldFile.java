package squall.worker.files;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import squall.client.files.LocalFile;
import squall.worker.linux.Descriptor;

/** A file that stays readable until this is closed, though another may take its name. */
public final class HeldFile implements LocalFile.Source, AutoCloseable {
  private final Descriptor descriptor;
  private final LocalFile file;

  /** Opens the same file again, and notes how it is now. */
  public HeldFile(Descriptor open, String name) throws IOException {
    BasicFileAttributes facts = Files.readAttributes(open.path(), BasicFileAttributes.class);
    file = new LocalFile(name, facts.size(), false, facts.lastModifiedTime(), this);
    descriptor = open.again();
  }

  public LocalFile file() {
    return file;
  }

  @Override
  public synchronized FileChannel open() throws IOException {
    requireOpen();
    return FileChannel.open(descriptor.path());
  }

  @Override
  public synchronized FileTime written() throws IOException {
    requireOpen();
    return Files.getLastModifiedTime(descriptor.path());
  }

  private void requireOpen() throws ClosedChannelException {
    if (!descriptor.isOpen()) {
      throw new ClosedChannelException();
    }
  }

  @Override
  public synchronized void close() {
    descriptor.close();
  }
}
