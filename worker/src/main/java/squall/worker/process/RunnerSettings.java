package squall.worker.process;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import squall.worker.process.confinement.JobUser;
import squall.worker.process.folders.WorkDir;

/**
 * How a worker runs jobs.
 *
 * @param workDir where the worker makes its own folder
 * @param environment the variables that every job inherits
 * @param secrets the variables that a job gets only if it asks
 * @param hidden files and folders that hold tokens, which a confined job finds empty. It is asked
 *     for each process
 * @param exec whether users may run commands beside jobs
 * @param grace the time between TERM and KILL
 * @param finallyTime the time limit of a job's finally script
 * @param cacheBytes the size above which unused setup folders are removed
 */
public record RunnerSettings(
    String worker,
    WorkDir workDir,
    Map<String, String> environment,
    Map<String, String> secrets,
    JobUser user,
    boolean confine,
    boolean exec,
    Supplier<List<Path>> hidden,
    Duration grace,
    Duration finallyTime,
    long cacheBytes) {

  public RunnerSettings hiding(Supplier<List<Path>> paths) {
    return new RunnerSettings(
        worker,
        workDir,
        environment,
        secrets,
        user,
        confine,
        exec,
        paths,
        grace,
        finallyTime,
        cacheBytes);
  }

  @Override
  public String toString() {
    return "RunnerSettings[" + worker + "]";
  }
}
