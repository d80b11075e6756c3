package squall.core;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import squall.api.Columns;
import squall.api.JobSpec;
import squall.core.proto.BatchHeaderOrBuilder;

/** The texts of a sweep that each job gets with its own values filled in. */
public final class Templates {
  private Templates() {}

  /** Its arguments and, if it fills them, its variables' values. */
  public static List<String> of(BatchHeaderOrBuilder header) {
    JobSpec spec = header.getSpec();
    return header.getSweep().getFillsEnv()
        ? Stream.concat(spec.getCommandList().stream(), spec.getEnvMap().values().stream()).toList()
        : spec.getCommandList();
  }

  static JobSpec withEnvFilled(JobSpec spec, int index, Map<String, String> params) {
    JobSpec.Builder filled = spec.toBuilder();
    UnaryOperator<String> fill = Columns.filler(index, params);
    spec.getEnvMap().forEach((name, value) -> filled.putEnv(name, fill.apply(value)));
    return filled.build();
  }
}
