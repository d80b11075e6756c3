package squall.client.files;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Files;
import squall.api.Input;
import squall.api.InputScripts;

/** The inputs of one client's open uploads whose scripts are to be checked. */
public final class OpenInputs {
  private record Latest(List<Input> inputs, Files shipped, InputScripts scripts) {}

  final Map<Input, LocalInput> local = new ConcurrentHashMap<>();

  /** Most jobs have the same as the one before. */
  private volatile @Nullable Latest latest;

  public boolean includeAny(List<Input> inputs) {
    return !local.isEmpty() && inputs.stream().anyMatch(local::containsKey);
  }

  public InputScripts scripts(List<Input> inputs, Files shipped) {
    Latest known = latest;
    if (known == null || !known.inputs.equals(inputs) || !known.shipped.equals(shipped)) {
      var files =
          inputs.stream()
              .flatMap(input -> Stream.ofNullable(local.get(input)))
              .flatMap(input -> input.inJobFolder().stream())
              .toList();
      known = new Latest(inputs, shipped, new InputScripts(shipped, files, "use addAsIs"));
      latest = known;
    }
    return known.scripts;
  }
}
