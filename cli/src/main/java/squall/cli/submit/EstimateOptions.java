package squall.cli.submit;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.api.Ids;
import squall.api.Job;
import squall.cli.CliException;
import squall.cli.exports.ExportFile;
import squall.client.PastRuns;
import squall.client.SquallClient;

/** The options of submit that say how long each job of a sweep will run. */
final class EstimateOptions {
  /**
   * In a model, estimates that were off by 10% ended a sweep after 97 minutes instead of 118, and
   * those off by 50% gained nothing on uniform run times. Off, since only the user has estimates.
   * Use it when run times differ and are roughly known. See journal/long-jobs-first.md and
   * journal/slices.md.
   */
  @Option(
      names = "--estimate",
      paramLabel = "{column}",
      order = 33,
      description =
          "The column with each row's expected run time, such as 90s. Longer jobs start first.")
  private @Nullable String estimate;

  /**
   * Gains what --estimate does, and is off since it needs an earlier run. Use it for a sweep that
   * repeats one. See journal/long-jobs-first.md.
   */
  @Option(
      names = "--like",
      paramLabel = "SWEEP|EXPORT",
      order = 34,
      description = "The same, from the run times of an earlier sweep's rows.")
  private @Nullable String like;

  @Option(
      names = "--match",
      paramLabel = "COLUMN",
      split = ",",
      order = 35,
      description =
          "For --like: the columns in which rows must agree. Default: all that both have.")
  private List<String> match = new ArrayList<>();

  /** Checks them, and returns whether there are any. */
  boolean areGiven() {
    if (estimate != null && like != null) {
      throw CliException.usage("Give --estimate or --like, not both.");
    }
    if (like == null && !match.isEmpty()) {
      throw CliException.usage("--match needs --like.");
    }
    return estimate != null || like != null;
  }

  /** Empty without --estimate. */
  String column() {
    if (estimate != null && !estimate.matches("\\{.+}")) {
      throw CliException.usage(
          "--estimate takes a column in braces, such as --estimate '{took}', not '%s'.", estimate);
    }
    return estimate == null ? "" : estimate.substring(1, estimate.length() - 1);
  }

  /** The columns that they name. */
  List<String> mentioned() {
    return estimate == null ? match : List.of(column());
  }

  /** Reads what --like names. A sweep is passed over if there is no client. */
  Optional<PastRuns> pastRuns(List<String> columns, @Nullable SquallClient client) {
    if (like == null) {
      return Optional.empty();
    }
    Path file = Path.of(like);
    if (Files.exists(file) && !Files.isDirectory(file)) {
      return Optional.of(new PastRuns(each -> readExport(file, each), columns, match));
    }
    if (!Ids.isSweep(like) || !like.matches("[\\w-]+")) {
      throw CliException.usage(
          "--like takes a sweep's ID or an export, and there is no file '%s'.", like);
    }
    return client == null
        ? Optional.empty()
        : Optional.of(PastRuns.ofSweep(client, like, columns, match));
  }

  private static void readExport(Path file, Consumer<Job> each) {
    try {
      ExportFile.read(
          file,
          new ExportFile.Visitor() {
            @Override
            public boolean wants(FieldDescriptor field) {
              return PastRuns.reads(field);
            }

            @Override
            public void job(Job job) {
              each.accept(job);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
