package squall.server.jobs.submit;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Set;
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
  final Variables variables;
  final Set<String> variableNames;

  /** The header's spec, as a digest takes it. */
  final byte[] canonical;

  /** Refuses variables that are not valid. The spec must be complete, and have none. */
  Settings(JobSpec spec, Variables variables, Token token) {
    this.variables = variables;
    JobSpec parsed = JobParts.parse(variables.encoded());
    Specs.checkOwn(parsed, spec.getSecretsList());
    variableNames = ImmutableSet.copyOf(parsed.getEnvMap().keySet());
    canonical = Digest.canonical(spec);
    header =
        BatchHeader.newBuilder()
            .setSpec(spec)
            .setSharedEnv(variables.encoded())
            .setSubmittedBy(token.getName())
            .build();
    byte[] hash = Hashing.sha256().hashBytes(Digest.canonical(header)).asBytes();
    id = ByteString.copyFrom(hash, 0, ID_BYTES);
  }
}
