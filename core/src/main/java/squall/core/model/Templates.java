package squall.core.model;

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

  /**
   * Its arguments and some of its variables. Squall 0.1.0 filled in no variable, and listed none.
   */
  public static List<String> of(BatchHeaderOrBuilder header) {
    JobSpec spec = header.getSpec();
    Stream<String> values = spec.getPerJobEnvList().stream().map(spec::getEnvOrThrow);
    return Stream.concat(spec.getCommandList().stream(), values).toList();
  }

  public static JobSpec withEnvFilled(JobSpec spec, int index, Map<String, String> params) {
    JobSpec.Builder filled = spec.toBuilder();
    UnaryOperator<String> fill = Columns.filler(index, params);
    spec.getPerJobEnvList()
        .forEach(name -> filled.putEnv(name, fill.apply(spec.getEnvOrThrow(name))));
    return filled.build();
  }
}
