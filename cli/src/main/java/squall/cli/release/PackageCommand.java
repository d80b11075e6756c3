package squall.cli.release;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import squall.api.FileTrees;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.Terminal;

/** `squall package`. */
@Command(
    description = {
      "Build the release archives for this kind of machine, and print their paths.",
      "Each has its own Java runtime. The smaller one is for workers and clients."
    },
    footer = {"  ./squall package --out /tmp/release", "  ./squall package --image squall.tar"})
final class PackageCommand implements Callable<Integer> {
  private final Terminal terminal;

  @Option(names = "--out", paramLabel = "DIR", description = "Default: dist, in the checkout.")
  private @Nullable Path out;

  @Option(
      names = "--image",
      paramLabel = "FILE",
      description =
          "Write a container image as an OCI archive. With --out, write the archives too.")
  private @Nullable Path image;

  PackageCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path checkout = Path.of(System.getProperty("squall.launcher", "")).resolveSibling("");
    if (!Files.exists(checkout.resolve("tools/release-launcher.sh"))) {
      throw CliException.usage("Archives are made in a checkout. Run ./squall package there.");
    }
    Processor processor = Processor.ofThisMachine();
    Path build = Path.of(System.getProperty("java.class.path")).resolveSibling("..").normalize();
    Path imageFile = image == null ? null : image.toAbsolutePath();
    Path folder = out == null ? checkout.resolve("dist") : out.toAbsolutePath();
    boolean wantsArchives = imageFile == null || out != null;
    if (wantsArchives && Files.exists(folder) && !Files.isDirectory(folder)) {
      throw CliException.usage("%s is a file. Give --out a folder.", folder);
    }
    if (imageFile != null && (Files.isDirectory(imageFile) || imageFile.equals(folder))) {
      throw CliException.usage("%s is a folder. Give --image a file, such as squall.tar.", image);
    }
    Path beside = imageFile == null ? folder : imageFile.resolveSibling("");
    Path scratch =
        Files.createTempDirectory(Files.createDirectories(beside), ".unfinished-").toRealPath();
    try {
      for (Edition edition : wantsArchives ? List.of(Edition.values()) : List.of(Edition.FULL)) {
        terminal.note("Making " + edition.title() + "...");
        Archive archive = new Archive(edition, processor, checkout, build, scratch);
        archive.layOut();
        if (wantsArchives) {
          publish(archive.pack(), Files.createDirectories(folder));
        }
        if (imageFile != null && edition == Edition.FULL) {
          Path made = scratch.resolve("image.tar");
          archive.packImage(made).lines().forEach(terminal::warn);
          terminal.println(Files.move(made, imageFile, REPLACE_EXISTING).toString());
        }
      }
    } finally {
      FileTrees.delete(scratch);
    }
    return ExitCode.OK;
  }

  private void publish(Path made, Path folder) throws IOException {
    Path name = made.getFileName();
    String checksum = MoreFiles.asByteSource(made).hash(Hashing.sha256()) + "  " + name + "\n";
    Path archive = Files.move(made, folder.resolve(name), REPLACE_EXISTING);
    Files.writeString(folder.resolve(name + ".sha256"), checksum);
    terminal.println(archive.toString());
  }
}
