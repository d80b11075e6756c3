package squall.cli.compare;

import com.google.common.collect.Iterables;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import squall.api.Case;
import squall.api.Counts;
import squall.api.Job;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.exports.ExportedJobs;
import squall.cli.select.JobSource;
import squall.cli.select.Selectors;
import squall.client.JobStates;
import squall.client.ListedJob;
import squall.core.compare.Side;

/** One of the two things that the command compares itself, because at least one is an export. */
record Operand(String id, JobSource jobs) implements Side, Closeable {
  /** The bulk of an exported job. */
  private static final Set<String> NOT_NEEDED =
      Set.of(
          "command",
          "env",
          "submittedBy",
          "submittedMs",
          "worker",
          "startedMs",
          "cpuMs",
          "peakMemoryMib",
          "data",
          "detail");

  /** What is shaped like a sweep's ID may still be a file's name. */
  static boolean isExport(String given) {
    return Files.exists(Path.of(given)) || given.contains("/") || given.contains(".");
  }

  static Operand ofExport(String file, boolean byJob) throws IOException {
    ExportedJobs jobs =
        ExportedJobs.read(
            Path.of(file), Selector.newBuilder().setWithReruns(true).build(), Operand::isNeeded);
    Operand operand = new Operand(jobs.selector().getId(), jobs);
    try {
      if (Selectors.isNarrowed(jobs.selector())) {
        throw CliException.usage(
            "%s holds only some jobs of its sweep. Export all of them, with no filter.", file);
      }
      if (!byJob) {
        jobs.checkHasCases();
      }
    } catch (CliException e) {
      operand.close();
      throw e;
    }
    return operand;
  }

  private static boolean isNeeded(FieldDescriptor field) {
    return !NOT_NEEDED.contains(field.getJsonName());
  }

  @Override
  public Sweep sweep(String sweep) {
    return jobs.sweep(sweep);
  }

  @Override
  public long unfinished(Selector selector) {
    if (jobs instanceof ExportedJobs export) {
      return export.unfinished();
    }
    Counts counts = jobs.count(selector);
    return counts.getTotal() - JobStates.ended(counts);
  }

  @Override
  public Iterable<Job> list(Selector selector) {
    return jobs instanceof JobSource.Live
        ? Iterables.transform(jobs.download(selector), ListedJob::parse)
        : jobs.list(selector);
  }

  @Override
  public CompletableFuture<List<Case>> storedCases(Job job) {
    if (jobs instanceof JobSource.Live(var client)) {
      return client.casesAsync(job);
    }
    throw CliException.usage(
        "The export lacks the stored cases of %s. Export it again, or compare with --by-job.",
        job.getId());
  }

  @Override
  public void close() throws IOException {
    if (jobs instanceof ExportedJobs export) {
      export.close();
    }
  }
}
