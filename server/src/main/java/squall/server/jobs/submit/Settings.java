package squall.server.jobs.submit;

import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Map;
import squall.api.JobSpec;
import squall.api.Token;
import squall.core.proto.BatchHeader;
import squall.server.jobs.input.Digest;
import squall.server.jobs.input.Specs;

/** What single jobs of one token have in common, checked and encoded once for all of them. */
final class Settings {
  private static final int ID_BYTES = 16;

  /** A fast hash would let one team forge another's. */
  final ByteString id;

  final BatchHeader header;

  /** The variables that the header has apart from its spec. */
  final Map<String, String> env;

  final long envBytes;

  /** The whole spec, as a digest takes it. */
  final byte[] canonical;

  /** Refuses settings that are not valid. */
  Settings(JobSpec rest, Map<String, String> env, Token token) {
    this.env = ImmutableMap.copyOf(env);
    envBytes = bytes(env);
    JobSpec variables = JobSpec.newBuilder().putAllEnv(env).build();
    JobSpec.Builder spec = PlainJobs.settings(rest, "", token);
    Specs.checkOwn(variables, spec.getSecretsList());
    header =
        BatchHeader.newBuilder()
            .setSpec(spec)
            .setSharedEnv(UnsafeByteOperations.unsafeWrap(Digest.canonical(variables)))
            .setSubmittedBy(token.getName())
            .build();
    canonical = Digest.canonical(spec.putAllEnv(env).build());
    byte[] hash = Hashing.sha256().hashBytes(Digest.canonical(header)).asBytes();
    id = ByteString.copyFrom(hash, 0, ID_BYTES);
  }

  /** Whether a job has all its variables, with their values. */
  boolean suit(Map<String, String> jobs) {
    for (var variable : env.entrySet()) {
      if (!variable.getValue().equals(jobs.get(variable.getKey()))) {
        return false;
      }
    }
    return true;
  }

  /** About what some variables take in a spec. */
  static long bytes(Map<String, String> variables) {
    long bytes = 0;
    for (var variable : variables.entrySet()) {
      bytes += 6 + variable.getKey().length() + variable.getValue().length();
    }
    return bytes;
  }
}
