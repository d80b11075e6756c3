package squall.cli.slurm;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import squall.api.File;
import squall.api.Files;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.UsedKeys;
import squall.cli.select.Selectors;
import squall.client.SquallClient;
import squall.client.SquallException;

/**
 * Each release wraps a script in its own way, and a key's digest covers that. So a repeat that is
 * refused is sent again with the first submission's wrapper, and the servers compare the rest.
 *
 * @param ownVariables those that the user gave, which are no part of a wrapper
 */
public record FirstWrapper(SlurmScript script, Set<String> ownVariables) {
  private static final int START = 2;

  /** 0.5.0 had this among the job's own variables, and a repeat may come from another host. */
  private static final String SUBMIT_HOST = "SLURM_SUBMIT_HOST";

  /** Submits under one key, and returns the ID. */
  @FunctionalInterface
  public interface Sender {
    String send(JobSpec job, Files files) throws IOException;
  }

  public String submit(SquallClient client, JobSpec job, Files files, Sender sender)
      throws IOException {
    try {
      return sender.send(job, files);
    } catch (SquallException refusal) {
      String id = UsedKeys.firstId(String.valueOf(refusal.getMessage())).orElseThrow(() -> refusal);
      First first = read(client, id).orElseThrow(() -> refusal);
      Set<File> wrapper = wrapperIn(first.files);
      if (wrapper.isEmpty()
          || first.job.getCommandCount() <= START
          || !script.agreesWith(first.job.getCommand(START))) {
        throw refusal;
      }
      Files.Builder asBefore = files.toBuilder().clearFiles().addAllFiles(wrapper);
      files.getFilesList().stream().filter(it -> !isWrapper(it)).forEach(asBefore::addFiles);
      return sender.send(wrappedAs(first.job, job), asBefore.build());
    }
  }

  private record First(JobSpec job, Files files) {}

  /** Empty if it is gone, or another team's. */
  private static Optional<First> read(SquallClient client, String id) {
    try {
      Job one = client.list(Selectors.of(id)).iterator().next();
      return Optional.of(
          new First(
              Ids.isSweep(id) ? client.sweep(id).getJob() : one.getSpec(),
              client.call(JobsGrpc.getGetFilesMethod(), Selectors.wholeFiles(one.getId()))));
    } catch (SquallException e) {
      if (e.isTemporary()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private JobSpec wrappedAs(JobSpec first, JobSpec job) {
    return job.toBuilder()
        .setCommand(START, first.getCommand(START))
        .clearEnv()
        .putAllEnv(Maps.filterKeys(first.getEnvMap(), SUBMIT_HOST::equals))
        .putAllEnv(
            Maps.filterKeys(
                job.getEnvMap(), it -> ownVariables.contains(it) || first.containsEnv(it)))
        .build();
  }

  private static Set<File> wrapperIn(Files files) {
    return files.getFilesList().stream()
        .filter(FirstWrapper::isWrapper)
        .collect(Collectors.toSet());
  }

  private static boolean isWrapper(File file) {
    return file.getPath().startsWith(".slurm/");
  }
}
