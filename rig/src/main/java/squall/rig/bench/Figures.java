package squall.rig.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * What a benchmark measured, under the names that the peers' driver in bench/peers prints.
 *
 * @param serverCpuPer1000 user and system seconds of all servers, for 1,000 lifecycles
 * @param retries calls and reports that the servers asked to be sent again
 * @param verified every answer was right, and so is every job's record on the servers
 */
public record Figures(
    String peer,
    String setup,
    int k,
    int queues,
    int window,
    double seconds,
    long lifecyclesPerS,
    @JsonProperty("server_cpu_s_per_1000") double serverCpuPer1000,
    double submitP50Ms,
    double submitP99Ms,
    double serverCores,
    double driverCores,
    long submitted,
    long completed,
    long checkpoints,
    long retries,
    long errors,
    List<String> firstErrors,
    long serverUnfinished,
    long serverResults,
    boolean verified)
    implements JsonLine {}
