package squall.server.store.buckets;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import squall.api.SharedFolder;
import squall.platform.Bucket;

/**
 * A folder that all machines share. Uploaders write straight to an object's file, which nobody
 * reads until a report names it. To finish is to see the file from here, which a machine that has
 * the folder on its own disk would fail.
 */
record FolderBucket(Path root) implements Bucket {
  private static final int PAGE = 1_000;
  private static final Escaper IN_URL = new PercentEscaper("/-._~", false);

  @Override
  public void create() throws IOException {
    try {
      Files.createDirectories(root);
    } catch (FileSystemException e) {
      throw new IOException("the folder cannot be made (" + e + ")", e);
    }
  }

  @Override
  public void write(String name, byte[] data) throws IOException {
    Path file = root.resolve(name);
    SharedFolder shared = new SharedFolder(root);
    shared.makeFolders(file.resolveSibling(""));
    Path draft = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID());
    try {
      Files.write(draft, data, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
      Files.move(shared.share(draft), file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  @Override
  public byte[] read(String name, long offset, int bytes) throws IOException {
    try (FileChannel file = FileChannel.open(root.resolve(stat(name).name()), NOFOLLOW_LINKS);
        InputStream in = Channels.newInputStream(file.position(offset))) {
      return in.readNBytes(bytes);
    }
  }

  /** Whoever can write here must not have a server read another file for them. */
  @Override
  public Item stat(String name) throws IOException {
    Path file = root.resolve(name);
    BasicFileAttributes found = attributes(file);
    if (!found.isRegularFile() || !isInside(name)) {
      throw new NoSuchFileException(file.toString());
    }
    return item(file, found);
  }

  @Override
  public Listing list(String prefix) {
    return new Walk(prefix);
  }

  @Override
  public Listing listUnfinished(String prefix) {
    return List::of;
  }

  @Override
  public void delete(List<Item> items) throws IOException {
    List<Path> files = items.stream().map(item -> root.resolve(item.name())).toList();
    for (Path file : files) {
      Files.deleteIfExists(file);
    }
    for (Path folder : files.stream().map(Path::getParent).distinct().toList()) {
      try {
        Path inside = root.relativize(folder);
        for (int depth = inside.getNameCount(); depth > 1; depth--) {
          Files.deleteIfExists(root.resolve(inside.subpath(0, depth)));
        }
      } catch (DirectoryNotEmptyException _) {
        // It goes with its last file.
      }
    }
  }

  @Override
  public String localPath(String name) {
    return root.resolve(name).toString();
  }

  @Override
  public boolean finishesEveryUpload() {
    return true;
  }

  @Override
  public String begin(String name, long bytes) {
    return Long.toString(bytes);
  }

  @Override
  public void finish(String name, String multipartId, List<String> etags) throws IOException {
    if (!Long.toString(stat(name).bytes()).equals(multipartId)) {
      throw new NoSuchFileException(name);
    }
  }

  @Override
  public boolean signsMd5() {
    return false;
  }

  @Override
  public boolean takesUnsignedMd5(String name, byte[] data) {
    return true;
  }

  @Override
  public String uploadAddress(String name, String multipartId, int part, long bytes, byte[] md5) {
    return downloadAddress(name, "");
  }

  @Override
  public String downloadAddress(String name, String saveAs) {
    return "file://" + IN_URL.escape(root.resolve(name).toString());
  }

  @Override
  public void close() {}

  /** Whether it exists, with no link on the way to it. */
  private boolean isInside(String name) throws IOException {
    try {
      return root.resolve(name).toRealPath().equals(root.toRealPath().resolve(name));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private Item item(Path file, BasicFileAttributes found) {
    String name = root.relativize(file).toString();
    return new Item(name, found.size(), found.lastModifiedTime().toMillis(), "");
  }

  private static BasicFileAttributes attributes(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
  }

  /** Unlike Files.walk, it goes on past what is deleted meanwhile. It follows no link. */
  private final class Walk implements Listing {
    private record Open(DirectoryStream<Path> stream, Iterator<Path> entries) {}

    private final String prefix;
    private final Deque<Open> open = new ArrayDeque<>();
    private boolean begun;

    Walk(String prefix) {
      this.prefix = prefix;
    }

    @Override
    public List<Item> next() throws IOException {
      List<Item> page = new ArrayList<>();
      try {
        if (!begun) {
          begun = true;
          String folder = prefix.substring(0, prefix.lastIndexOf('/'));
          if (isInside(folder)) {
            visit(root.resolve(folder), page);
          }
        }
        while (page.size() < PAGE && !open.isEmpty()) {
          if (open.peek().entries.hasNext()) {
            visit(open.peek().entries.next(), page);
          } else {
            open.pop().stream.close();
          }
        }
      } catch (DirectoryIteratorException e) {
        throw e.getCause();
      }
      return page;
    }

    @SuppressWarnings("StreamResourceLeak") // Each is closed at its end, or with the listing.
    private void visit(Path path, List<Item> page) throws IOException {
      try {
        BasicFileAttributes found = attributes(path);
        if (found.isDirectory()) {
          String start = open.isEmpty() ? prefix.substring(prefix.lastIndexOf('/') + 1) : "";
          var stream =
              Files.newDirectoryStream(path, it -> it.getFileName().toString().startsWith(start));
          open.push(new Open(stream, stream.iterator()));
        } else if (found.isRegularFile()) {
          page.add(item(path, found));
        }
      } catch (NoSuchFileException _) {
        // It has been deleted.
      }
    }

    @Override
    public void close() throws IOException {
      while (!open.isEmpty()) {
        open.pop().stream.close();
      }
    }
  }
}
