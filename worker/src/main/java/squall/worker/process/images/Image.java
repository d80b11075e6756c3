package squall.worker.process.images;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.worker.Json;

/**
 * An image that has been unpacked here.
 *
 * @param variables those that it sets for its programs
 * @param temporaries as in {@link squall.worker.linux.ImageRoot}
 */
public record Image(Path root, Map<String, String> variables, @Nullable Path temporaries) {
  /** For one process, and from a folder that no job has touched yet. */
  public Image withTemporariesIn(Path folder) {
    return new Image(root, variables, folder);
  }

  /** Reads what {@link ImageFetch} left in a folder. */
  public static Image in(Path folder) throws IOException {
    Map<String, String> variables = new HashMap<>();
    byte[] facts = Files.readAllBytes(folder.resolve("facts.json"));
    for (var variable :
        Json.parseObject(facts, text -> text)
            .getFieldsOrThrow("Env")
            .getListValue()
            .getValuesList()) {
      String[] parts = variable.getStringValue().split("=", 2);
      if (parts.length == 2) {
        variables.put(parts[0], parts[1]);
      }
    }
    return new Image(folder.resolve("root"), variables, null);
  }
}
