package squall.platform.sim;

import static java.util.Objects.requireNonNull;

import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The names on a simulated disk: as they are now, and as they were last synced. */
final class Folder {
  private final RandomGenerator random;
  private final Map<String, Inode> current = new TreeMap<>();
  private final Map<String, Inode> synced = new TreeMap<>();
  private final List<Consumer<Map<String, Inode>>> unsynced = new ArrayList<>();

  Folder(RandomGenerator random) {
    this.random = random;
  }

  List<String> names() {
    return List.copyOf(current.keySet());
  }

  Inode existing(String name) {
    return requireNonNull(current.get(name), name);
  }

  boolean has(String name) {
    return current.containsKey(name);
  }

  void create(String name) {
    Inode file = new Inode();
    change(names -> names.put(name, file));
  }

  void rename(String from, String to) throws NoSuchFileException {
    Inode file = current.get(from);
    if (file == null) {
      throw new NoSuchFileException(from);
    }
    change(
        names -> {
          names.remove(from, file);
          names.put(to, file);
        });
  }

  void delete(String name) {
    change(names -> names.remove(name));
  }

  void lose(String name) {
    delete(name);
    sync();
  }

  void sync() {
    unsynced.forEach(change -> change.accept(synced));
    unsynced.clear();
  }

  /** Each unsynced change of a name lasts or not, whatever became of the others. */
  void losePower() {
    unsynced.removeIf(_ -> random.nextBoolean());
    sync();
    current.clear();
    current.putAll(synced);
    current.values().forEach(file -> file.losePower(random));
  }

  long bytes() {
    long sum = 0;
    for (Inode file : current.values()) {
      sum += file.size();
    }
    return sum;
  }

  /** A copy in which everything is synced. */
  Folder copy() {
    Folder copy = new Folder(random);
    current.forEach((name, file) -> copy.current.put(name, file.copy()));
    copy.synced.putAll(copy.current);
    return copy;
  }

  private void change(Consumer<Map<String, Inode>> change) {
    change.accept(current);
    unsynced.add(change);
  }
}
