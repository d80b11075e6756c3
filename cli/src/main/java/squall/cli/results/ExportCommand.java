package squall.cli.results;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Selector;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.cli.select.Selection;
import squall.cli.select.Selectors;
import squall.client.Drafts;
import squall.client.SquallClient;

@Command(
    description = {
      "Write all that an auditor needs, as JSON Lines.",
      "That is the commands, shipped files, parameters, attempts and results, and who submitted,"
          + " cancelled, held or reprioritised what. A sweep brings its reruns. With no ID, it"
          + " exports the whole cluster.",
      "It exits with 1 if a job had not ended, since the export then lacks that job's result. It"
          + " also does, and writes no file, if the store cannot give a job's list of cases or"
          + " files."
    },
    footer = "  squall export $sweep --out release-42.jsonl.gz")
final class ExportCommand extends ClientCommand {
  @Mixin private Selection selection = new Selection();

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Write here, whole or not at all, instead of to stdout. A .gz is compressed.")
  private @Nullable Path file;

  /**
   * Lets a script take a picture of work that is under way; there is no gain to measure. Off, since
   * `export && delete` would destroy results that the export lacks. Use it only where nothing is
   * deleted or judged by that export. See journal/bugs/gates-1.md.
   */
  @Option(names = "--allow-unfinished", description = "Exit with 0 even if a job had not ended.")
  private boolean allowUnfinished;

  /** The way out for a list that is gone for good. `delete --from` refuses such a file. */
  @Option(
      names = "--allow-missing-lists",
      description = "Write the export, and exit with 0, though the store lacks such a list.")
  private boolean allowMissingLists;

  private volatile boolean lacksList;

  /** Accepted as by every command that reads, though there is no other format. */
  @Option(names = "--json", hidden = true)
  boolean json;

  ExportCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException {
    Selector selector = selection.oneOrAll();
    Export.Totals totals =
        file == null
            ? Export.write(client, this::onGap, selector, terminal.out(), false)
            : writeFile(client, selector, file);
    if (lacksList) {
      terminal.note(
          "squall: the export lacks those lists%s. Export again once the store has them, or add"
                  .formatted(file == null ? "" : ", and was not written")
              + " --allow-missing-lists.");
      return ExitCode.FAILED;
    }
    if (totals.jobs() == 0) {
      terminal.warn(Selectors.noMatch(selector));
    }
    terminal.note("Exported " + Text.count(totals.jobs(), "job") + ".");
    if (totals.unfinished() > 0 && !allowUnfinished) {
      terminal.note(
          ("squall: %s had not ended, so the export lacks results. Export again after 'squall"
                  + " wait', or add --allow-unfinished.")
              .formatted(Text.count(totals.unfinished(), "job")));
      return ExitCode.FAILED;
    }
    return ExitCode.OK;
  }

  private void onGap(String what) {
    terminal.warn(what);
    lacksList = !allowMissingLists;
  }

  /** The jobs may be deleted next, so the file is on the disk before this returns. */
  private Export.Totals writeFile(SquallClient client, Selector selector, Path given)
      throws IOException {
    Path file = Drafts.target(given);
    Optional<Version> before = Version.of(file);
    Path draft = Drafts.beside(file);
    draft.toFile().deleteOnExit();
    try {
      Export.Totals totals;
      try (OutputStream out = Files.newOutputStream(draft)) {
        totals = Export.write(client, this::onGap, selector, out, given.toString().endsWith(".gz"));
      }
      if (lacksList) {
        // The file that is there may have them.
        return totals;
      }
      // After the listing: a job that is still there was not missed by it.
      if (before.isPresent()) {
        checkNothingIsLost(new EarlierExport(client, selector, totals.sweeps()), given);
      }
      // A quicker export may have results that this one lacks, of jobs that are deleted by now.
      Optional<Version> now = Version.of(file);
      if (now.isPresent() && !now.equals(before)) {
        throw CliException.usage(
            "%s was written during this export, perhaps by another, and is left as it is.", given);
      }
      Drafts.publish(draft, file);
      return totals;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private static void checkNothingIsLost(EarlierExport earlier, Path file) throws IOException {
    Optional<String> deleted = earlier.findDeleted(file);
    if (deleted.isPresent()) {
      throw CliException.usage(
          "%s is the record of jobs that the cluster no longer has, such as %s, and is left as it"
              + " is. Name another file, or move this one away.",
          file, deleted.get());
    }
  }

  private record Version(@Nullable Object inode, FileTime modified) {
    static Optional<Version> of(Path file) throws IOException {
      try {
        BasicFileAttributes seen = Files.readAttributes(file, BasicFileAttributes.class);
        return Optional.of(new Version(seen.fileKey(), seen.lastModifiedTime()));
      } catch (NoSuchFileException _) {
        return Optional.empty();
      }
    }
  }
}
