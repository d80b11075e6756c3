package squall.cli.release;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    footer = "  ./squall package --out /tmp/release")
final class PackageCommand implements Callable<Integer> {
  private final Terminal terminal;

  @Option(names = "--out", paramLabel = "DIR", description = "Default: dist, in the checkout.")
  private @Nullable Path out;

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
    Path folder = out == null ? checkout.resolve("dist") : out.toAbsolutePath();
    if (Files.exists(folder) && !Files.isDirectory(folder)) {
      throw CliException.usage("%s is a file. Give --out a folder.", folder);
    }
    Path scratch = Files.createTempDirectory(Files.createDirectories(folder), ".unfinished-");
    try {
      for (Edition edition : Edition.values()) {
        terminal.note("Making the " + edition.title() + " archive...");
        publish(new Archive(edition, processor, checkout, build, scratch).make(), folder);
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
