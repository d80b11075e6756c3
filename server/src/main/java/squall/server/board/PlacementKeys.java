package squall.server.board;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import squall.api.Hello;
import squall.core.proto.Shape;

/**
 * Labels, secrets and resources as keys by which machines and jobs are looked up. A machine that
 * can run a job has all of the job's traits.
 */
public final class PlacementKeys {
  /** Every machine has it, and it stands for a job that asks for nothing. */
  private static final String ANY = "";

  private PlacementKeys() {}

  public static List<String> of(Hello machine) {
    List<String> traits =
        of(machine.getLabelsMap(), machine.getSecretsList(), machine.getResourcesMap());
    traits.add(ANY);
    return List.copyOf(traits);
  }

  /** There is at least one. */
  public static List<String> of(Shape shape) {
    return shape.getRequireCount() + shape.getSecretsCount() + shape.getUseCount() == 0
        ? List.of(ANY)
        : of(shape.getRequireMap(), shape.getSecretsList(), shape.getUseMap());
  }

  private static List<String> of(
      Map<String, String> labels, List<String> secrets, Map<String, Integer> resources) {
    TreeSet<String> traits = new TreeSet<>();
    labels.forEach((name, value) -> traits.add(name + "=" + value));
    secrets.forEach(name -> traits.add("$" + name));
    resources.keySet().forEach(name -> traits.add("#" + name));
    return new ArrayList<>(traits);
  }
}
