package squall.worker.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import squall.worker.Json;

/**
 * An image that has been unpacked here.
 *
 * @param variables those that it sets for its programs
 */
record Image(Path root, Map<String, String> variables) {
  /** Reads what {@link ImageFetch} left in a folder. */
  static Image in(Path folder) throws IOException {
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
    return new Image(folder.resolve("root"), variables);
  }
}
