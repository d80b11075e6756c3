package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import squall.server.host.transport.Outgoing;

/** The server's own reading and writing of JSON, with no port. */
public final class AsJson {
  private static final JsonRequests.Head POST = new JsonRequests.Head(false, "", "", "", null);

  private AsJson() {}

  public static Message request(Message prototype, String body) {
    return JsonRequests.parse(prototype, POST, body.getBytes(UTF_8));
  }

  public static String reply(Message reply) {
    return UTF_8.decode(JsonReplies.of(Outgoing.of(reply)).body()).toString();
  }
}
