package squall.cli.submit;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.api.AsIsGlobs;
import squall.api.Columns;
import squall.api.Input;
import squall.api.JobSpec;
import squall.cli.CliException;
import squall.cli.Terminal;
import squall.cli.output.TransferLine;
import squall.client.SquallClient;
import squall.client.files.FileSets;
import squall.client.files.InputUpload;
import squall.client.files.JobFiles;
import squall.client.files.LocalInput;

/** Gathers what --input names, uploads it, and keeps it in the store until it is closed. */
public final class InputOptions {
  /** One job of a sweep, with its values by column. */
  public record Row(int index, Map<String, String> params) {}

  private static final String OF_JOB = "job:";
  private static final String REMEDY = "add --input-as-is with its path or a glob";

  @Option(
      names = "--input",
      paramLabel = "NAME=PATH",
      order = 122,
      description =
          "A file or folder of any size, which the job finds read-only as NAME. PATH may hold a"
              + " {column}. job:ID/OUTPUT waits for another job's output, and job:SWEEP for all its"
              + " jobs', as NAME/INDEX/...")
  private List<String> pairs = new ArrayList<>();

  @Option(
      names = "--input-as-is",
      paramLabel = "GLOB",
      order = 122,
      description =
          "As --file-as-is, for an input's NAME, or a glob of its files such as 'NAME/**.csv'.")
  private List<String> asIs = new ArrayList<>();

  private final Map<String, LocalInput> local = new TreeMap<>();
  private @Nullable InputUpload upload;

  void add(String name, String source) {
    pairs.add(name + "=" + source);
  }

  public boolean areGiven() {
    return !pairs.isEmpty();
  }

  /** The inputs before any file is read: a local one has only its path as it was typed. */
  List<Input> draft() {
    return List.copyOf(
        Maps.transformEntries(
                sources(),
                (name, source) ->
                    source.startsWith(OF_JOB)
                        ? JobFiles.outputOf(name, source.substring(OF_JOB.length()))
                        : Input.newBuilder().setName(name).setPath(source).build())
            .values());
  }

  /**
   * Finds the local files, and whatever is wrong with them.
   *
   * @param columns null outside a sweep
   */
  public void read(@Nullable List<String> columns, Iterable<Row> rows) throws IOException {
    List<LocalInput> byRow = new ArrayList<>();
    for (Input input : draft()) {
      if (!input.getJob().isEmpty()) {
        continue;
      }
      if (varies(input.getPath(), columns)) {
        byRow.add(LocalInput.byRow(input.getName(), input.getPath()));
        local.put(input.getName(), byRow.getLast());
      } else {
        local.put(input.getName(), LocalInput.of(input.getName(), Path.of(input.getPath())));
      }
    }
    if (!byRow.isEmpty()) {
      for (Row row : rows) {
        for (LocalInput input : byRow) {
          input.addRow(row.index(), row.params());
        }
      }
    }
  }

  /**
   * Refuses a text file among those that were read if it could mislead the job.
   *
   * @param indexes an array's, and otherwise empty
   * @param understood files of this machine that the command has itself read as something else
   */
  public void check(JobSpec job, String indexes, Predicate<Path> understood) throws IOException {
    AsIsGlobs globs = new AsIsGlobs(asIs);
    for (LocalInput input : local.values()) {
      input.texts(globs, understood).check(job, indexes, REMEDY);
    }
  }

  /**
   * Uploads what was read, and returns all the inputs, by name. {@code replaced} are those of a
   * rerun's original.
   */
  public List<Input> upload(SquallClient client, Terminal terminal, List<Input> replaced)
      throws IOException {
    List<Input> inputs = new ArrayList<>();
    try (TransferLine line = new TransferLine(terminal, client, "uploaded")) {
      for (Input input : draft()) {
        LocalInput files = local.get(input.getName());
        if (files == null) {
          inputs.add(input);
        } else {
          upload =
              upload != null
                  ? upload
                  : line.files().upload(List.copyOf(local.values()), records(terminal));
          inputs.add(line.files().asBefore(upload.addAsIs(files), replaced, files::covers));
        }
      }
    }
    return inputs;
  }

  /** Call it once they are submitted. */
  public void close() {
    if (upload != null) {
      upload.close();
    }
  }

  private static Path records(Terminal terminal) {
    String home = terminal.variable("HOME").orElse(System.getProperty("user.home"));
    return Path.of(
        terminal.variable("XDG_CACHE_HOME").orElse(home + "/.cache"), "squall", "uploads");
  }

  private Map<String, String> sources() {
    Map<String, String> sources = new TreeMap<>();
    for (String pair : pairs) {
      String[] halves = pair.split("=", 2);
      if (halves.length < 2 || halves[0].isEmpty() || halves[1].isEmpty()) {
        throw CliException.usage("--input takes NAME=PATH, as in fw=build/fw.bin, not '%s'.", pair);
      }
      if (!FileSets.placeOf(halves[0]).equals(halves[0])) {
        throw CliException.usage(
            "--input %s: its name must be a plain path in the job's folder.", halves[0]);
      }
      if (sources.put(halves[0], halves[1]) != null) {
        throw CliException.usage("Two inputs are called %s. Rename one.", halves[0]);
      }
    }
    return sources;
  }

  private static boolean varies(String path, @Nullable List<String> columns) {
    return columns != null && !Columns.fill(path, 0, Maps.toMap(columns, _ -> "")).equals(path);
  }
}
