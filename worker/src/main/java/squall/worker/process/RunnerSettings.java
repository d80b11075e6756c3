package squall.worker.process;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/**
 * How a worker runs jobs.
 *
 * @param workDir where the worker makes its own folder
 * @param environment the variables that every job inherits
 * @param secrets the variables that a job gets only if it asks
 * @param grace the time between TERM and KILL
 * @param finallyTime the time limit of a job's finally script
 * @param cacheBytes the size above which unused setup folders are removed
 */
public record RunnerSettings(
    String worker,
    Path workDir,
    Map<String, String> environment,
    Map<String, String> secrets,
    JobUser user,
    Duration grace,
    Duration finallyTime,
    long cacheBytes) {

  @Override
  public String toString() {
    return "RunnerSettings[" + worker + "]";
  }
}
