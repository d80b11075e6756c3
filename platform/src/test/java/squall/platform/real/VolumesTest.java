package squall.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot at its original's path is another volume, and a volume stays itself. */
class VolumesTest {
  @TempDir private Path root;

  @ParameterizedTest
  @ValueSource(strings = {"serial", "device/serial", "wwid", "device/wwid", "loop/backing_file"})
  void aDiskIsKnownByItsNameAndNotByItsNumber(String trait) throws IOException {
    device("8:0", "sda", trait, "real");
    device("8:16", "sdb", trait, "real");
    device("8:32", "sdc", trait, "snapshot");

    assertThat(on("8:0")).isEqualTo(on("8:16")).isNotEqualTo(on("8:32"));
  }

  @Test
  void aLogicalVolumeIsKnownByItsOwnNameAndByTheDisksBelowIt() throws IOException {
    device("8:0", "sda", "serial", "real");
    device("8:16", "sdb", "serial", "snapshot");
    Path real = device("8:1", "sda/sda1", "partition", "1");
    Path snapshot = device("8:17", "sdb/sdb1", "partition", "1");
    link(device("253:0", "dm-0", "dm/uuid", "LVM-a").resolve("slaves/sda1"), real);
    link(device("253:1", "dm-1", "dm/uuid", "LVM-b").resolve("slaves/sda1"), real);
    link(device("253:2", "dm-2", "dm/uuid", "LVM-a").resolve("slaves/sdb1"), snapshot);
    // While it has a snapshot, a layer lies between it and its disk.
    Path layer = device("253:3", "dm-3", "dm/uuid", "LVM-a-real");
    link(layer.resolve("slaves/sda1"), real);
    link(device("253:4", "dm-4", "dm/uuid", "LVM-a").resolve("slaves/dm-3"), layer);

    assertThat(on("253:0")).isNotIn(on("253:1"), on("253:2")).isEqualTo(on("253:4"));
  }

  @Test
  void aCloneOfADatasetOrASubvolumeIsAnother() throws IOException {
    assertThat(under("0:40 / /my\\040data rw - zfs tank/real rw"))
        .isEqualTo(under("0:41 / /my\\040data rw - zfs tank/real rw"))
        .isNotEqualTo(under("0:40 / /my\\040data rw - zfs tank/clone rw"));
    assertThat(under("0:40 /real /my\\040data rw - btrfs /dev/sda rw"))
        .isEqualTo(under("0:41 /real /my\\040data rw - btrfs /dev/sdb rw"))
        .isNotEqualTo(under("0:40 /snapshot /my\\040data rw - btrfs /dev/sda rw"));
  }

  @Test
  void aFolderThatIsBoundOntoItselfIsWhereItWas() throws IOException {
    device("7:0", "vda", "serial", "system");

    assertThat(under("7:0 /my\\040data/a /my\\040data/a rw shared:1 - ext4 /dev/vda rw"))
        .isEqualTo(under("0:9 / /my rw - tmpfs  rw"))
        .contains("system");
  }

  private Path device(String number, String name, String trait, String value) throws IOException {
    Path device = root.resolve("sys/devices/" + name);
    write(device.resolve(trait), value);
    link(root.resolve("sys/dev/block/" + number), device);
    return device;
  }

  private String on(String device) throws IOException {
    return under(device + " / /my\\040data rw - ext4 /dev/data rw");
  }

  private String under(String mount) throws IOException {
    write(root.resolve("proc/self/mountinfo"), "2 1 " + mount + "\n1 0 7:0 / / rw - ext4 vda rw");
    return new Volumes(root).locate(Path.of("/my data/a/.lock"));
  }

  private static void write(Path file, String line) throws IOException {
    Files.createDirectories(file.resolveSibling(""));
    Files.writeString(file, line + "\n");
  }

  private static void link(Path link, Path target) throws IOException {
    Files.createDirectories(link.resolveSibling(""));
    Files.createSymbolicLink(link, target);
  }
}
