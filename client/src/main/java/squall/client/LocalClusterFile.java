package squall.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What a client needs of the cluster.json that `squall up` writes. */
record LocalClusterFile(List<ServerUrl> servers, String token, String workerToken) {
  /** Reads with the streaming parser, as data binding would add a tenth of a second to start-up. */
  static Optional<LocalClusterFile> read(Path dir) {
    Path file = dir.resolve("cluster.json");
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    List<ServerUrl> servers = new ArrayList<>();
    String token = "";
    String workerToken = "";
    try (JsonParser json = new JsonFactory().createParser(file.toFile())) {
      while (json.nextToken() != null) {
        if (json.currentToken() == JsonToken.VALUE_STRING) {
          switch (String.valueOf(json.currentName())) {
            case "url" -> servers.add(ServerUrl.parse(json.getText()));
            case "token" -> token = json.getText();
            case "workerToken" -> workerToken = json.getText();
            default -> {}
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException(file + " cannot be read: " + e.getMessage(), e));
    }
    return Optional.of(new LocalClusterFile(servers, token, workerToken));
  }
}
