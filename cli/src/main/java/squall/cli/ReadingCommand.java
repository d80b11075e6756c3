package squall.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Selector;
import squall.cli.exports.ExportedJobs;
import squall.cli.output.Text;
import squall.cli.select.JobSource;
import squall.cli.select.RerunsOption;
import squall.cli.select.Selection;
import squall.client.SquallClient;

/** A command that reads some jobs, from a cluster or from an export. */
public abstract class ReadingCommand extends ClientCommand {
  @Mixin private Selection selection = new Selection();
  @Mixin private RerunsOption reruns = new RerunsOption();

  @Option(
      names = "--from",
      paramLabel = "EXPORT",
      order = 785,
      description = "Read this export, with no cluster. With no ID, read what was exported.")
  private @Nullable Path export;

  protected ReadingCommand(Terminal terminal) {
    super(terminal);
  }

  /** Does the work, and returns the exit code. */
  protected abstract int read(JobSource jobs, Selector selector)
      throws IOException, InterruptedException;

  /** Which of a cluster's jobs it is about. */
  protected Selector choose(Selection given) {
    return given.one();
  }

  protected ExportedJobs open(Path file, Selector asked) throws IOException {
    return ExportedJobs.read(file, asked);
  }

  protected final boolean readsAnExport() {
    return export != null;
  }

  @Override
  protected final int run(SquallClient client) throws IOException, InterruptedException {
    return read(new JobSource.Live(client), reruns.apply(choose(selection)));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (export == null) {
      return super.call();
    }
    try (ExportedJobs jobs = open(export, reruns.apply(selection.oneOrAll()))) {
      if (jobs.unfinished() > 0) {
        terminal.warn(
            "%s had not ended when the export was made, %s."
                .formatted(Text.count(jobs.unfinished(), "job"), Text.ago(jobs.madeMs())));
      }
      return read(jobs, jobs.selector());
    }
  }
}
