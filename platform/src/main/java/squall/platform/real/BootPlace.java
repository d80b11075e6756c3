package squall.platform.real;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Where a {@link BootMemory} lies: on which machine, in which of its boots, and in which file. */
record BootPlace(String machine, String boot, String file) {
  /** Machines that were cloned from one image may share some of these, but hardly all. */
  private static final List<String> NAMES =
      List.of("/etc/machine-id", "/proc/sys/kernel/hostname", "/sys/class/dmi/id/product_uuid");

  static BootPlace here(String boot, String file) {
    List<String> traits = new ArrayList<>(cardAddresses());
    NAMES.forEach(name -> traits.add(read(Path.of(name))));
    String machine = Hashing.sha256().hashString(String.join("\n", traits), UTF_8).toString();
    return new BootPlace(machine.substring(0, 32), boot.strip(), file);
  }

  /** Whether the memory at another place may still be there. What it cannot tell, may be. */
  boolean mayCoexistWith(String place) {
    BootPlace other = parse(place).orElse(null);
    if (other == null || !other.machine.equals(machine)) {
      return true;
    }
    return other.boot.equals(boot)
        && !other.file.isEmpty()
        && !other.file.equals(file)
        && !Files.notExists(Path.of(other.file));
  }

  static Optional<BootPlace> parse(String text) {
    List<String> words = Splitter.on(' ').limit(3).splitToList(text);
    return words.size() < 3
        ? Optional.empty()
        : Optional.of(new BootPlace(words.get(0), words.get(1), words.get(2)));
  }

  String text() {
    return String.join(" ", machine, boot, file);
  }

  /** Of network cards only, since virtual interfaces come and go. */
  private static List<String> cardAddresses() {
    List<String> addresses = new ArrayList<>();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(Path.of("/sys/class/net"))) {
      for (Path card : all) {
        if (Files.exists(card.resolve("device"))) {
          addresses.add(read(card.resolve("address")));
        }
      }
    } catch (IOException _) {
      return List.of();
    }
    return addresses.stream().sorted().toList();
  }

  private static String read(Path path) {
    try {
      return Files.readString(path);
    } catch (IOException _) {
      return "";
    }
  }
}
