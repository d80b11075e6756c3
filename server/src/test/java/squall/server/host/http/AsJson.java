package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.server.ServiceRequestContext;

/** The server's own reading and writing of JSON, with no port. */
public final class AsJson {
  private static final ServiceRequestContext POST =
      ServiceRequestContext.of(HttpRequest.of(HttpMethod.POST, "/"));

  private AsJson() {}

  public static Message request(Message prototype, String body) {
    return JsonRequests.parse(prototype, POST, body.getBytes(UTF_8));
  }

  public static String reply(Message reply) {
    return JsonReplies.of(reply).aggregate().join().contentUtf8();
  }
}
