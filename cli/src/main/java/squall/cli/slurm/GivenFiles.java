package squall.cli.slurm;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.util.List;
import java.util.function.Predicate;
import squall.api.File;
import squall.api.Files;
import squall.api.JobScripts;
import squall.api.JobSpec;
import squall.api.Script;
import squall.client.files.LocalFile;

/** What a job will find in its folder: its shipped files, and those of its local inputs. */
public final class GivenFiles {
  interface Content {
    InputStream open() throws IOException;
  }

  /** One that a word of a script may mean. */
  record Candidate(String path, boolean executable, boolean isOfInput, Content content) {}

  final Files shipped;
  private final boolean hasInputs;
  private final ListMultimap<String, Candidate> byName = LinkedListMultimap.create();

  public GivenFiles(Files shipped, ListMultimap<String, LocalFile> inputs) {
    this.shipped = shipped;
    hasInputs = !inputs.isEmpty();
    shipped.getFilesList().stream()
        .filter(it -> !it.getPath().startsWith(SlurmScript.OWN_FOLDER))
        .forEach(
            it ->
                add(
                    new Candidate(
                        it.getPath(), it.getExecutable(), false, it.getData()::newInput)));
    inputs.forEach(
        (path, it) ->
            add(
                new Candidate(
                    path,
                    it.executable(),
                    true,
                    () -> Channels.newInputStream(it.source().open()))));
  }

  /**
   * Checks the inputs' scripts that a job names, or that those name in turn, as shipped ones are.
   */
  public void checkInputs(JobSpec job, String indexes) {
    if (!hasInputs) {
      return;
    }
    String text =
        String.join(
            "\n",
            job.getSetupScript(),
            String.join(" ", job.getCommandList()),
            job.getFinallyScript());
    List<ByteString> asIs =
        shipped.getFilesList().stream().filter(File::getAsIs).map(File::getData).toList();
    Files.Builder all = shipped.toBuilder();
    new Helpers(new Script("The command", text, true), this, job.getCwd())
        .ofInputs.stream().filter(it -> !asIs.contains(it.getData())).forEach(all::addFiles);
    try {
      if (all.getFilesCount() > shipped.getFilesCount()) {
        new JobScripts(all.build(), indexes).check(job);
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          e.getMessage() + " To pass an input unchecked, add --input-as-is NAME.", e);
    }
  }

  /** Those whose paths end so, since the script may have changed its folder or its PATH. */
  List<Candidate> named(String word) {
    String end = word.replaceFirst("^(?:\\.\\.?/)++", "");
    String name = lastPart(end);
    List<Candidate> alike = name.contains("*") ? List.copyOf(byName.values()) : byName.get(name);
    if (alike.isEmpty()) {
      return alike;
    }
    Predicate<String> matches = Helpers.glob("(?:.*/)?", end);
    return alike.stream().filter(it -> matches.test(it.path())).toList();
  }

  private void add(Candidate file) {
    byName.put(lastPart(file.path()), file);
  }

  private static String lastPart(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
