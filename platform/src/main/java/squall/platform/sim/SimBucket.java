package squall.platform.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import squall.platform.Bucket;

/** A bucket in memory that behaves as S3 does, and can be taken down. */
public final class SimBucket implements Bucket {
  private static final int PAGE = 50;

  private final World world;
  private final LongSupplier clockMs;
  private final NavigableMap<String, Item> objects = new TreeMap<>();
  private final Map<String, byte[]> contents = new TreeMap<>();
  private final Map<String, @Nullable SimLoop> writers = new HashMap<>();
  private final NavigableMap<String, Item> unfinished = new TreeMap<>();
  private Consumer<String> beforeDelete = _ -> {};
  private long uploads;
  private long listed;
  private boolean down;
  private boolean refusesUnsignedMd5;

  public SimBucket(World world) {
    this.world = world;
    clockMs = world::wallMs;
  }

  public void setDown(boolean down) {
    this.down = down;
  }

  /** As Amazon's S3 does. MinIO and SeaweedFS take it. */
  public void refuseUnsignedMd5() {
    refusesUnsignedMd5 = true;
  }

  public void beforeDelete(Consumer<String> listener) {
    beforeDelete = listener;
  }

  /** Of its objects, sorted. */
  public List<String> names() {
    return List.copyOf(objects.keySet());
  }

  public boolean has(String name) {
    return objects.containsKey(name);
  }

  public List<Item> unfinished() {
    return List.copyOf(unfinished.values());
  }

  /** Makes every object so much older, as if that time had passed. */
  public void age(Duration time) {
    objects.replaceAll(
        (name, it) -> new Item(name, it.bytes(), it.writtenMs() - time.toMillis(), ""));
  }

  public String text(String name) {
    return new String(requireNonNull(contents.get(name)), UTF_8);
  }

  /** By its own clock. */
  public long writtenMs(String name) {
    return requireNonNull(objects.get(name)).writtenMs();
  }

  /** Whether the process that last wrote it has ended. */
  public boolean hasOutlivedItsWriter(String name) {
    SimLoop writer = writers.get(name);
    return writer != null && writer.ended();
  }

  /** How many items all listings have given. */
  public long listed() {
    return listed;
  }

  /** What a holder of an upload's address does. Only a whole object's data is kept. */
  public void put(String address, byte[] data) throws IOException {
    List<String> parts = Splitter.on(' ').splitToList(address);
    check();
    if (clockMs.getAsLong() > Long.parseLong(parts.get(2))) {
      throw new IOException("The address has expired.");
    }
    if (parts.get(1).isEmpty()) {
      write(parts.get(0), data);
    } else if (!unfinished.containsKey(parts.get(1))) {
      throw new NoSuchFileException(address);
    }
  }

  @Override
  public void create() throws IOException {
    check();
  }

  @Override
  public void write(String name, byte[] data) throws IOException {
    check();
    objects.put(name, new Item(name, data.length, clockMs.getAsLong(), ""));
    contents.put(name, data);
    writers.put(name, world.running());
  }

  @Override
  public byte[] read(String name, long offset, int bytes) throws IOException {
    byte[] data = contents.getOrDefault(stat(name).name(), new byte[0]);
    int from = (int) Math.min(offset, data.length);
    return Arrays.copyOfRange(data, from, Math.min(data.length, from + bytes));
  }

  @Override
  public Item stat(String name) throws IOException {
    check();
    Item item = objects.get(name);
    if (item == null) {
      throw new NoSuchFileException(name);
    }
    return item;
  }

  @Override
  public Listing list(String prefix) {
    return listing(objects.tailMap(prefix), prefix);
  }

  @Override
  public Listing listUnfinished(String prefix) {
    return listing(unfinished, prefix);
  }

  private Listing listing(Map<String, Item> items, String prefix) {
    Iterator<List<Item>> pages =
        Iterators.partition(
            items.values().stream().filter(it -> it.name().startsWith(prefix)).toList().iterator(),
            PAGE);
    return () -> {
      check();
      List<Item> page = Iterators.getNext(pages, List.of());
      listed += page.size();
      return page;
    };
  }

  @Override
  public void delete(List<Item> items) throws IOException {
    check();
    for (Item item : items) {
      if (item.multipartId().isEmpty()) {
        beforeDelete.accept(item.name());
        objects.remove(item.name());
        contents.remove(item.name());
        writers.remove(item.name());
      } else {
        unfinished.remove(item.multipartId());
      }
    }
  }

  @Override
  public String localPath(String name) {
    return name;
  }

  @Override
  public boolean finishesEveryUpload() {
    return false;
  }

  @Override
  public String begin(String name, long bytes) throws IOException {
    check();
    String id = Long.toString(++uploads);
    unfinished.put(id, new Item(name, bytes, clockMs.getAsLong(), id));
    return id;
  }

  @Override
  public void finish(String name, String multipartId, List<String> etags) throws IOException {
    check();
    Item upload = unfinished.remove(multipartId);
    objects.put(
        name, upload == null ? stat(name) : new Item(name, upload.bytes(), upload.writtenMs(), ""));
  }

  @Override
  public boolean signsMd5() {
    return true;
  }

  @Override
  public boolean takesUnsignedMd5(String name, byte[] data) throws IOException {
    check();
    return !refusesUnsignedMd5;
  }

  @Override
  public String uploadAddress(String name, String multipartId, int part, long bytes, byte[] md5) {
    return name + " " + multipartId + " " + (clockMs.getAsLong() + ADDRESS_LIFE.toMillis());
  }

  @Override
  public String probeAddress(String name) {
    return name;
  }

  @Override
  public String writeProbeAddress(String name, byte[] data) {
    return uploadAddress(name, "", 0, data.length, new byte[0]);
  }

  @Override
  public String downloadAddress(String name, String saveAs) {
    return name;
  }

  @Override
  public void close() {}

  private void check() throws IOException {
    if (down) {
      throw new IOException("Connection refused");
    }
  }
}
