package squall.server.lease;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import java.util.List;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.core.model.EncodedLeases;

/**
 * A worker of protocol 1 may not know `per_job_env`. It would make a shared setup with one job's
 * values, and other jobs could then pass on the wrong thing. So its setup scripts unset them.
 */
final class FirstProtocol {
  private FirstProtocol() {}

  static List<ByteString> adapt(List<ByteString> leases) {
    return EncodedLeases.decode(leases).stream().map(lease -> adapt(lease).toByteString()).toList();
  }

  private static Lease adapt(Lease lease) {
    JobSpec spec = lease.getSpec();
    // A shell has no variables of other names, and would stop at one.
    String unsetting =
        spec.getPerJobEnvList().stream()
            .filter(name -> name.matches("[A-Za-z_][A-Za-z0-9_]*"))
            .map(name -> "unset " + name + "; ")
            .collect(joining());
    return spec.getSetupScript().isEmpty()
        ? lease
        : lease.toBuilder()
            .setSpec(spec.toBuilder().setSetupScript(unsetting + spec.getSetupScript()))
            .build();
  }
}
